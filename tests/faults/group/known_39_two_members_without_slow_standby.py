#!/usr/bin/env python3
"""After a power loss while a slow standby is out of sync, the other two members do not serve.

c's syncs take 60 ms, so commits stop waiting for it. All members are killed, and the primary and
the fast standby return. --control leaves out the slow disk, and starts all members.
"""

from group_harness import IS_CONTROL, make_record, poll_until, run_scenario, wait_until


def run_test(group):
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")

    def write_records():
        for _ in range(10):
            ledger.write(0, make_record("posted"))
        return group.commits_without("a", "c")

    if not IS_CONTROL:
        group.set_disk_fault("c", "60 log")
        wait_until(write_records, "commits without c")
    group.kill_processes("abc")
    group.start_members("abc" if IS_CONTROL else "ab")
    primary = poll_until(group.find_primary, 20)
    return primary is not None, "a and b serve", group.describe_member(primary or "a")


run_scenario(run_test)
