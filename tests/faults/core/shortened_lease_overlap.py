#!/usr/bin/env python3
"""Two clients hold one exclusive lock after lease_seconds is reduced and the server restarts twice.

The holder reclaims after the first restart, but a partition drops the reply to its
RECLAIM_COMPLETE, which carries the new lease period. It keeps the deadline of the 90 s lease, while
the next grace period lasts only the new lease. With --control the partition starts after that
reply.
"""

import signal
import struct
import time

import harness

NEW_LEASE_SECONDS = 5
RECLAIM_COMPLETE = struct.pack(">II", 58, 0)
DURABLE_POSITION_SIZE = 8


def check_exclusion(environment, is_control):
    environment.start_server()
    proxy = harness.Proxy()
    holder = environment.start_client("holder", proxy.address)
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.run_source("file.write(0, b'old')")

    reply_times = []

    def observe_record(record, is_from_client):
        if not is_from_client and record[:-DURABLE_POSITION_SIZE].endswith(RECLAIM_COMPLETE):
            proxy.is_partitioned = not is_control
            reply_times.append(time.monotonic())

    proxy.on_record = observe_record
    environment.stop_server(signal.SIGTERM)
    environment.start_server("--lease-seconds", NEW_LEASE_SECONDS)
    harness.wait_until(lambda: reply_times, 20, "the holder's RECLAIM_COMPLETE")
    time.sleep(0.3)
    proxy.is_partitioned = True
    environment.stop_server(signal.SIGTERM)
    environment.start_server("--lease-seconds", NEW_LEASE_SECONDS)

    competitor = environment.start_client("competitor")
    result = competitor.try_command(
        (
            "file = client.open('ledger', timeout=15); lock = file.lock(0, 8192, timeout=15);"
            "file.write(0, b'new')"
        ),
        timeout=40,
    )
    remaining = holder.run_source("file.lease_remaining")
    new_lock = holder.try_command("second_lock = file.lock(4096, 4096, timeout=1)")
    data = holder.run_source("file.read(0, 3).decode()") if remaining > 1 else None
    has_overlap = result["error"] is None and (remaining > 0 or new_lock["error"] is None)
    return (
        not has_overlap,
        "the competitor gets no lock while the holder's lease deadline is in the future",
        (
            f"competitor: {result['error'] or 'granted'} after {result['seconds']:.1f} s; holder:"
            f" lease_remaining={remaining:.1f} s, new conflicting lock:"
            f" {new_lock['error'] or 'granted'}, read under its lock: {data!r}"
        ),
    )


harness.run_scenario(check_exclusion)
