#!/usr/bin/env python3
"""A killed program's delayed write overwrites the next holder's data, if its guard is in another
group.

A raw client sends what Linux does for O_DIRECT: it unlocks at the kill, and then retries the WRITE
that got NFS4ERR_DELAY. With --control the retry precedes the unlock.
"""

import signal

from cluster_harness import IS_CONTROL, run_scenario, wait_until
from raw_kernel_client import connect_kernel_client, create_file, nfs_client, wire

RECORD = wire.ByteRange(0, 4096)


def check_retried_write(cluster):
    cluster.add_volume("/east", "east")
    east, main = (cluster.groups[name].wait_for_primary() for name in ("east", "main"))
    cluster.add_volume("/local", "main")
    guard = create_file(connect_kernel_client(main), b"local", b"guard")
    guard.acquire_lock(RECORD)
    ledger = create_file(connect_kernel_client(east), b"east", b"ledger")
    ledger.write_data(0, bytes(4096))

    desktop = cluster.start_agent("desktop")
    desktop.run_source("client = rangefs.Client(addresses)")
    desktop.run_source("file = client.open('/east/ledger', 'r+')")
    write = wire.build_write(ledger.stateid, 0, b"old")

    def is_write_delayed():
        desktop.run_source("for _ in range(200): file.lock(0, 4096).release()")
        desktop.process.send_signal(signal.SIGSTOP)
        status = ledger.call(write, ()).status
        desktop.process.send_signal(signal.SIGCONT)
        return status == wire.Status.DELAY

    wait_until(is_write_delayed)
    if IS_CONTROL:
        nfs_client.expect_status(ledger.call(write), "WRITE")
    guard.release_lock(RECORD)
    client = cluster.connect_client(delegations=False)
    with client.open("/local/guard", "r+").lock(timeout=60):
        client.open("/east/ledger", "r+").write(0, b"new")
        if not IS_CONTROL:
            ledger.call(write)
        actual = client.open("/east/ledger").read(0, 3)
    return actual == b"new", b"new", actual


run_scenario(check_retried_write, ["main", "east"], ["--lease-seconds=30"])
