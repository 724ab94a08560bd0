#!/usr/bin/env python3
"""A write that is on two of three voters survives the loss of one copy while the other is away.

etcd is cut off, so the lagging member stays a voter. It is c, or with --primary-disk a, which then
loses its unsynced writes. b returns empty, or with --old-image as before the write. The other copy
is killed, or gets SIGTERM with --sigterm, or SIGSTOP with --pause, and returns 4 s later.
--control keeps b's disk.
"""

import signal
import sys

from group_harness import (
    IS_CONTROL,
    RECORD_SIZE,
    call_with_timeout,
    make_record,
    parse_record,
    poll_until,
    run_scenario,
)


def run_test(group):
    group.use_default_timing()
    lagging, holder = ("a", "c") if "--primary-disk" in sys.argv else ("c", "a")
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    ledger.write(0, make_record("old"))
    group.partition_network("abc", ["etcd"])
    poll_until(lambda: not any(group.get_status(n)["etcd_available"] for n in "abc"), 10)
    for name in "ab":
        group.copy_data(name, f"image-{name}")
    if lagging == "a":
        group.set_disk_fault("a", "stall log")
    else:
        group.partition_network("a", "c")
    ledger.write(0, make_record("posted"))

    group.kill_processes("ab" if lagging == "a" else "b")
    if "--pause" in sys.argv:
        group.send_signal(holder, signal.SIGSTOP)
    else:
        (group.stop_members if "--sigterm" in sys.argv else group.kill_processes)(holder)
    if not IS_CONTROL and "--old-image" in sys.argv:
        group.copy_data("image-b", "b")
    elif not IS_CONTROL:
        group.delete_data("b")
    group.restore_network()
    if lagging == "a":
        group.set_disk_fault("a", None)
        group.copy_data("image-a", "a")
    group.start_members("ab" if lagging == "a" else "b")
    if not poll_until(lambda: group.find_primary(candidates=["b", lagging]), 4):
        if "--pause" in sys.argv:
            group.send_signal(holder, signal.SIGCONT)
        else:
            group.start_members(holder)
    if not poll_until(group.find_primary, 30):
        return False, "a primary", [group.describe_member(name) for name in "abc"]
    record = call_with_timeout(
        lambda: parse_record(group.connect_client().open("ledger").read(0, RECORD_SIZE)), 30
    )
    return record == "posted", "posted", record


run_scenario(run_test)
