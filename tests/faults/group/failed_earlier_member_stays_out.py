#!/usr/bin/env python3
"""The last member of 0.5.0 fails during an upgrade, and cannot rejoin until it is upgraded.

--control also leaves b on 0.5.0.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, poll_until, run_scenario


def run_test(group):
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", PREVIOUS_PROGRAM)
    group.move_primary("a")
    for name in "c" if IS_CONTROL else "cb":
        group.stop_members(name)
        group.start_members(name)
        group.wait_for_primary()
    group.kill_processes("a")
    with group.connect_client() as client:
        client.make_directory("reports")
    group.start_members("a", PREVIOUS_PROGRAM)
    primary = poll_until(lambda: group.find_primary("abc"), 10)
    return bool(primary), "a rejoins", group.describe_member("c")


run_scenario(run_test)
