#!/usr/bin/env python3
"""A half-upgraded pair stops if its 0.3.0 member returns with an empty data directory.

With --control that member returns with this version.
"""

import os

from group_harness import IS_CONTROL, PROGRAM, poll_until, run_scenario


def run_test(group):
    earlier_program = os.environ["RANGEFS_0_3_0"] + "/build/rangefs"
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", earlier_program)
    group.move_primary("a")
    group.stop_members("b")
    group.start_members("b")
    with group.connect_client() as client:
        client.make_directory("reports")
    group.kill_processes("a")
    group.delete_data("a")
    group.start_members("a", PROGRAM if IS_CONTROL else earlier_program)
    primary = poll_until(lambda: group.find_primary("ab"), 15)
    return bool(primary), "the group serves", group.describe_member("b")


run_scenario(run_test)
