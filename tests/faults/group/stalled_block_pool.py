#!/usr/bin/env python3
"""A primary whose block pool stalls never hands over, and `health` stays ok.

The syncs of the primary's pool files stall while a client writes. Writes then wait for a checkpoint
before they reach the log, so the log is fully durable and the stall is not detected.
--whole-disk extends the stall to every file of the primary as soon as writes wait.
--default-log uses log_size_mib=512 instead of 16. --control stalls every file from the start.
"""

import concurrent.futures
import sys
import time

from group_harness import IS_CONTROL, poll_until, run_scenario

LOG_SIZE_MIB = 512 if "--default-log" in sys.argv else 16
MAX_WAIT_SECONDS = 30


def run_test(group):
    group.log_size_mib = LOG_SIZE_MIB
    group.enable_disk_faults()
    group.start_group("abc")
    client = group.connect_client()
    ledger = client.open("ledger", "c+")
    primary = group.wait_for_primary()
    completion_times = [time.monotonic()]

    def write_data():
        for index in range(LOG_SIZE_MIB):
            ledger.write(index % 16 << 20, b"x" * (1 << 20))
            completion_times.append(time.monotonic())

    def get_wait_seconds():
        return time.monotonic() - completion_times[-1]

    group.set_disk_fault(primary, "stall" if IS_CONTROL else "stall blocks")
    writer = concurrent.futures.ThreadPoolExecutor().submit(write_data)
    if "--whole-disk" in sys.argv:
        poll_until(lambda: writer.done() or get_wait_seconds() > 1, 60)
        group.set_disk_fault(primary, "stall")
    poll_until(lambda: writer.done() or get_wait_seconds() > MAX_WAIT_SECONDS, 100)
    expected = "the primary hands over within ten primary leases (10 s), and the writes complete"
    if writer.done():
        return writer.exception() is None, expected, f"complete; error={writer.exception()!r}"
    health = group.run_command(primary, "admin", "health", timeout=5)
    return (
        False,
        expected,
        (
            f"write {len(completion_times)} has waited {get_wait_seconds():.0f} s; "
            f"health status {health.returncode}; {group.describe_member(primary)}"
        ),
    )


run_scenario(run_test)
