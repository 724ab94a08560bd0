#!/usr/bin/env python3
"""A half-upgraded pair stops if its 0.5.0 member returns with an empty data directory.

With --control that member returns with this version.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, PROGRAM, poll_until, run_scenario


def run_test(group):
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", PREVIOUS_PROGRAM)
    group.move_primary("a")
    group.stop_members("b")
    group.start_members("b")
    with group.connect_client() as client:
        client.make_directory("reports")
    group.kill_processes("a")
    group.delete_data("a")
    group.start_members("a", PROGRAM if IS_CONTROL else PREVIOUS_PROGRAM)
    primary = poll_until(lambda: group.find_primary("ab"), 15)
    if not primary:
        return False, "the group serves", group.describe_member("b")
    with group.connect_client() as client:
        client.get_attributes("reports")
        client.make_directory("ledgers")
    return True, "the group serves", f"{primary} serves"


run_scenario(run_test)
