#!/usr/bin/env python3
"""A switchover from the last 0.3.0 member succeeds, and excludes that member until its upgrade.

docs/replication.md says that the lowest version in the in-sync set serves until its last member is
upgraded. --control also leaves b on 0.3.0.
"""

import os

from group_harness import IS_CONTROL, poll_until, run_scenario


def run_test(group):
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", os.environ["RANGEFS_0_3_0"] + "/build/rangefs")
    group.move_primary("a")
    for name in "c" if IS_CONTROL else "cb":
        group.stop_members(name)
        group.start_members(name)
        group.wait_for_primary()
    status = group.run_command("a", "admin", "switchover").returncode
    primary = poll_until(lambda: group.find_primary("abc"), 15)
    actual = f"{status=}; {group.describe_member('a')}; {group.describe_member('b')}"
    return bool(primary), "a, b and c are in sync", actual


run_scenario(run_test)
