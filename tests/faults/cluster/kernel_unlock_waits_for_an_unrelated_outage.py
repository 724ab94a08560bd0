#!/usr/bin/env python3
"""A kernel client's unlock must not wait for a group that it has never used.

The host has sessions in the groups main and east, and west is down. With --etcd, etcd is down
instead, and the host starts to use west during that outage. With --control nothing is down. Each
group has its own secret.
"""

import sys
import time

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, wire

RECORD = wire.ByteRange(0, 4096)
UNLOCK_COUNT = 20


def check_unlock(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    main, east, west = (group.wait_for_primary() for group in cluster.groups.values())
    connect_kernel_client(main)
    guard = create_file(connect_kernel_client(east), b"east", b"guard")

    def cycle_lock(count):
        durations = []
        for _ in range(count):
            guard.acquire_lock(RECORD)
            start_time = time.monotonic()
            guard.release_lock(RECORD)
            durations.append(time.monotonic() - start_time)
        print(f"median unlock: {sorted(durations)[count // 2] * 1000:.1f} ms")
        return "unlocked"

    # Another host's first use of west shows that the root group has the list of its hosts.
    create_file(connect_kernel_client(west, b"laptop"), b"west", b"notes")
    cycle_lock(UNLOCK_COUNT)
    if "--etcd" in sys.argv:
        if not IS_CONTROL:
            cluster.stop_etcd()
        create_file(connect_kernel_client(west), b"west", b"ledger")
    elif not IS_CONTROL:
        cluster.groups["west"].stop_members()
    actual = BackgroundCall(lambda: cycle_lock(1)).wait_for_result(30)
    return actual == "unlocked", "unlocked", actual


run_scenario(
    check_unlock,
    ["main", "east", "west"],
    [f"--lease-seconds={LEASE_SECONDS}"],
    shares_secret=False,
)
