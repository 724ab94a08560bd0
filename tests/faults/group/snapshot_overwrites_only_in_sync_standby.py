#!/usr/bin/env python3
"""A primary overwrites its only in-sync standby with a snapshot, and one lost disk loses all data.

Member c is down. The disk of b stalls while a client writes more than one log of unstable data, so
b needs a snapshot although it is in sync. The disk of a is lost during that snapshot. With
--control the client writes less than one log. With --after-snapshot the disk is lost after the
snapshot, before etcd has the new disk ID of b.
"""

import os
import sys
import time

from group_harness import (
    IS_CONTROL,
    RECORD_SIZE,
    call_with_timeout,
    make_record,
    parse_record,
    poll_until,
    run_scenario,
    wait_until,
)


def check_record(group):
    group.enable_disk_faults()
    group.start_group("abc")
    client = group.connect_client()
    group.kill_processes("c")
    wait_until(lambda: group.commits_without("a", "c"), "c to leave the in-sync set")
    with client.open("ledger", "x+") as ledger:
        ledger.write(0, make_record("stable"))
    bulk = client.open("bulk", "x+")

    def write_bulk_data():
        for index in range(2 if IS_CONTROL else 64):
            bulk.write(index << 20, os.urandom(1 << 20), stable=False)

    group.set_disk_fault("b", "stall")
    print("unstable writes:", call_with_timeout(write_bulk_data, 8) or "acknowledged")
    log_size = len(group.read_log("b"))
    print(group.describe_member("a"))
    group.set_disk_fault("b", "50")
    is_overwritten = poll_until(lambda: "is catching up" in group.read_log("b")[log_size:], 6)
    print("b receives a snapshot:", is_overwritten)
    time.sleep(0.7)
    if is_overwritten and "--after-snapshot" in sys.argv:
        group.partition_network("a", ["etcd"])
        group.set_disk_fault("b", None)
        wait_until(lambda: "installed a snapshot" in group.read_log("b")[log_size:], "the snapshot")
    group.kill_processes("a")
    group.delete_data("a")
    group.set_disk_fault("b", None)
    group.start_members("ac")
    if poll_until(group.find_primary, 40):
        actual = parse_record(group.connect_client().open("ledger", "r").read(0, RECORD_SIZE))
    else:
        actual = f"no primary; {group.describe_member('b')}"
        print(*group.read_log("b").splitlines()[-8:], sep="\n")
    return actual == "stable", "stable", actual


run_scenario(check_record)
