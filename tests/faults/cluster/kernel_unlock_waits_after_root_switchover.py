#!/usr/bin/env python3
"""After a switchover of the root group, a kernel client's unlock waits for a group it never used.

The host has a session only in group east, and west is down. With --control the root group keeps
its primary.
"""

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, wire

RECORD = wire.ByteRange(0, 4096)


def check_unlock(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    main, east, west = (group.wait_for_primary() for group in cluster.groups.values())
    guard = create_file(connect_kernel_client(east), b"east", b"guard")
    # Another host's first use of west shows that the root group has the list of its hosts.
    create_file(connect_kernel_client(west, b"laptop"), b"west", b"notes")

    def cycle_lock():
        guard.acquire_lock(RECORD)
        guard.release_lock(RECORD)
        return "unlocked"

    cycle_lock()
    cluster.groups["west"].stop_members()
    if not IS_CONTROL:
        cluster.root.move_primary(next(peer for peer in cluster.root.members if peer != main))
    actual = BackgroundCall(cycle_lock).wait_for_result(30 if IS_CONTROL else 3)
    return actual == "unlocked", "unlocked", actual


run_scenario(check_unlock, ["main", "east", "west"], [f"--lease-seconds={LEASE_SECONDS}"])
