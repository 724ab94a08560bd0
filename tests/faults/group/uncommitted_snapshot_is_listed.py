#!/usr/bin/env python3
"""`admin snapshots` on a replaced primary lists a snapshot that the group does not have.

The primary is cut off. `create-snapshot` there fails, and says that `admin snapshots` shows its
outcome. --control leaves out the partition.
"""

from group_harness import IS_CONTROL, run_scenario


def run_test(group):
    group.start_group("abc")
    if not IS_CONTROL:
        group.partition_network("a", ["b", "c", "etcd", "client"])
        group.wait_for_primary("bc")
    print(group.run_command("a", "admin", "create-snapshot", "before-close").stderr)
    is_listed = "before-close" in group.run_command("a", "admin", "snapshots").stdout
    group.restore_network()
    primary = group.wait_for_primary()
    exists = "before-close" in group.check_command(primary, "admin", "snapshots").stdout
    return exists or not is_listed, "a listed snapshot exists", f"{is_listed=}, {exists=}"


run_scenario(run_test)
