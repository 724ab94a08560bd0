#!/usr/bin/env python3
"""A killed program's change lands after its guard lock, in another group, has passed on.

A raw client sends what Linux does. The change is a RENAME, or with --write a WRITE. It has a
session slot at the LOCKU, and arrives 2 s later. With --silent the host is cut off from the
change's group instead, until the next holder has written, or with --expired for another lease.
With --restart the guard's group restarts, and Linux does not reclaim the lock. With --control the
change precedes the LOCKU.
"""

import sys
import time

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, nfs_client, wire

RECORD = wire.ByteRange(0, 4096)
IS_SILENT = "--silent" in sys.argv


def check_late_change(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/local", "main")
    east, main = (cluster.groups[name].wait_for_primary() for name in ("east", "main"))
    east_client = connect_kernel_client(east)
    guard = create_file(connect_kernel_client(main), b"local", b"guard")
    guard.acquire_lock(RECORD)
    draft, ledger = (create_file(east_client, b"east", name) for name in (b"draft", b"ledger"))
    draft.write_data(0, b"old")
    draft.close()
    if "--write" in sys.argv:
        change = [wire.build_putfh(ledger.handle), wire.build_write(ledger.stateid, 0, b"old")]
    else:
        ledger.close()
        rename = wire.build_rename(b"draft", b"ledger")
        change = [wire.PUTROOTFH, wire.build_lookup(b"east"), wire.SAVEFH, rename]
    slot = east_client.slots.acquire_slot(east_client.request_timeout)

    def send_change():
        reply = east_client.call_on_slot(slot, change)
        east_client.slots.release_slot(slot, was_executed=True)
        if IS_SILENT and reply.status == wire.Status.BADSESSION:  # Its lease has expired.
            east_client.establish_session()
            east_client.complete_reclaim()
            reply = east_client.call(change)
        return reply.status

    def restart_guard_group():
        guard.client.disconnect()
        main.stop_server()
        main.start_server()
        nfs_client.LOOPBACK = cluster.groups["main"].wait_for_primary().host
        guard.client.establish_session()
        guard.client.complete_reclaim()

    def replace_ledger():
        client = cluster.connect_client(delegations=False)
        with client.open("/local/guard", "r+").lock(timeout=60):
            client.open("/east/ledger", "r+").write(0, b"new")
        return client

    if IS_CONTROL:
        send_change()
    if IS_SILENT:
        east_client.disconnect()
    if "--restart" in sys.argv:
        restart_guard_group()
    else:
        BackgroundCall(lambda: guard.release_lock(RECORD))
    next_holder = BackgroundCall(replace_ledger)
    next_holder.wait_for_result(60 if IS_SILENT else 2)
    if IS_SILENT:
        if "--expired" in sys.argv:
            time.sleep(LEASE_SECONDS)
        nfs_client.LOOPBACK = east.host
        east_client.reconnect_session(bind=False)
    status = None if IS_CONTROL else send_change()
    actual = next_holder.wait_for_result(60).open("/east/ledger").read(0, 3)
    if actual == b"new" and not IS_CONTROL:
        assert status == (wire.Status.IO if IS_SILENT else wire.Status.OK), f"status={status}"
    return actual == b"new", b"new", actual


run_scenario(check_late_change, ["main", "east"], [f"--lease-seconds={LEASE_SECONDS}"])
