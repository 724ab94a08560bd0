#!/usr/bin/env python3
"""A member that has missed a few records gets a snapshot if the primary has rewound its log.

c is stopped for a reboot. The primary a is cut off with a write in flight, rejoins, and gets the
role back. c then returns. --control kills a without a write in flight, so that it does not rewind.
"""

import time

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def run_test(group):
    group.start_group("abcde")
    ledger = group.connect_client().open("ledger", "c+")
    group.stop_members("c")
    ledger.write(0, make_record("first"))
    time.sleep(3)
    group.move_primary("a")
    group.partition_network("a", ["b", "d", "e", "etcd"])
    if IS_CONTROL:
        group.kill_processes("a")
        group.start_members("a")
    call_with_timeout(lambda: ledger.write(0, make_record("second")), 20)
    group.wait_for_primary("bde")
    group.restore_network()
    group.move_primary("a")
    rewind_count = group.read_log("a").count("discarded the uncommitted end")
    previous_count = group.read_log("c").count("installed a snapshot")
    group.start_members("c")
    group.wait_for_primary()
    snapshot_count = group.read_log("c").count("installed a snapshot") - previous_count
    expected = "c catches up on 8 KiB from the 16 MiB log"
    return snapshot_count == 0, expected, f"{snapshot_count=} on c, {rewind_count=} on a"


run_scenario(run_test)
