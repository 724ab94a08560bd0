#!/usr/bin/env python3
"""After a switchover from the last 0.5.0 member, that member must not get entries of this version.

It either stays in sync and serves again, or `health` asks for its upgrade, after which it rejoins.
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
    group.check_command("a", "admin", "switchover")
    with group.connect_client() as client:
        client.make_directory("reports")

    def is_settled():
        health = group.run_command("c", "admin", "health").stdout
        is_reported = "member a is not in sync; it runs an earlier version, so upgrade it" in health
        return group.find_primary("abc", "ab" if IS_CONTROL else "a") or is_reported

    expected = "a serves, or `health` asks for its upgrade, after which all are in sync"
    if not poll_until(is_settled, 15):
        return False, expected, group.describe_member("c")
    group.stop_members("a")
    group.start_members("a")
    primary = poll_until(lambda: group.find_primary("abc"), 15)
    return bool(primary), expected, group.describe_member("c")


run_scenario(run_test)
