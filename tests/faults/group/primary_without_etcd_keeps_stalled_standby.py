#!/usr/bin/env python3
"""A primary that alone cannot reach etcd must hand over when a standby's disk stalls.

It does so if that standby is killed instead, which is the case with --control.
"""

import time

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def check_service(group):
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "x+")
    group.partition_network("a", ["etcd"])
    time.sleep(2)
    if IS_CONTROL:
        group.kill_processes("c")
    else:
        group.set_disk_fault("c", "stall")
    error = call_with_timeout(lambda: ledger.write(0, make_record("record")), 15)
    return (
        error is None,
        "b takes over, and the write is acknowledged",
        f"{error or 'acknowledged'}; {group.describe_member('a')}",
    )


run_scenario(check_service)
