#!/usr/bin/env python3
"""A mount reports a grant that was revoked while it waited to revalidate another group's file.

If the mount has begun to give the grant back, it may request the lock again instead of failing.
With --paused it is stopped before that until the revocation, and then reaches west before east.
With --control the mount keeps its connection to the lock's group, and nobody else locks.
"""

import signal
import sys

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until
from common import poll_until

IS_PAUSED = "--paused" in sys.argv and not IS_CONTROL


def start_revalidation(cluster, client):
    """Returns None if this process missed the 3 s for which the mount keeps the grant."""
    mount_gid = cluster.allocate_gid()
    index = client.open(f"/east/index{mount_gid}", "x+", permissions=0o666)
    data = client.open(f"/west/data{mount_gid}", "x+", permissions=0o666)
    mount_point, mount = cluster.start_mount(f"mount{mount_gid}", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/east/index{mount_gid}', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/west/data{mount_gid}', os.O_RDONLY)")
    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    data.append(b"entry")  # The mount must then ask west for the size.
    call = program.start_source("fcntl.lockf(index, fcntl.LOCK_EX) or 'granted'")
    if poll_until(index.test_lock, 20):
        if IS_PAUSED:
            mount.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            rule = f"meta skgid {mount_gid} ip daddr {cluster.groups['east'].subnet}"
            drop_packets(rule, table_name="east")
        if index.test_lock():
            return index, data, mount, call
        mount.send_signal(signal.SIGCONT)
        if not IS_CONTROL:
            restore_packets("east")
    restore_packets()
    return None


def check_exclusion(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    index, data, mount, call = wait_until(lambda: start_revalidation(cluster, client), 60)
    primary = cluster.groups["east"].wait_for_primary()
    with data:
        if IS_CONTROL:
            restore_packets()
            result = call.wait_for_result(60)
            return result == "'granted'", "'granted'", result
        with index.lock():
            restore_packets()
            if IS_PAUSED:
                mount.send_signal(signal.SIGCONT)
                call.wait_for_result(3)
            restore_packets("east")
            has_settled = poll_until(
                lambda: call.is_finished() or "index" in primary.run_admin("waits").stdout, 60
            )
            early_result = call.result if call.is_finished() else None
        result = call.wait_for_result(60)
    expected = "EIO, or a wait in the queue until the other client unlocks"
    if early_result is None:
        is_correct = has_settled and result == "'granted'"
    else:
        is_correct = "Errno 5" in early_result
    return is_correct, expected, f"{early_result=} {has_settled=} {result=}"


run_scenario(check_exclusion, ["main", "east", "west"], ["--lease-seconds", "8"])
