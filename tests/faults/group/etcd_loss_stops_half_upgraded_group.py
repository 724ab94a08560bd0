#!/usr/bin/env python3
"""The recovery from the loss of etcd's data stops a group in which one member is upgraded.

No upgraded primary has served, so the members of 0.5.0 could follow. --control upgrades c, not a.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, poll_until, run_scenario


def run_test(group):
    upgraded_name = "c" if IS_CONTROL else "a"
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", PREVIOUS_PROGRAM)
    group.move_primary("b")
    group.stop_members(upgraded_name)
    group.start_members(upgraded_name)
    group.wait_for_primary()
    group.kill_processes("abc")
    group.delete_etcd_key()
    group.start_members(upgraded_name)
    group.start_members("abc".replace(upgraded_name, ""), PREVIOUS_PROGRAM)
    primary = poll_until(lambda: group.find_primary("abc"), 15)
    return bool(primary), "the group serves", group.describe_member("a")


run_scenario(run_test)
