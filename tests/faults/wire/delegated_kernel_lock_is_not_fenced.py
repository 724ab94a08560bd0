#!/usr/bin/env python3
"""A revoked kernel client overwrites the next holder's data, if it took its lock locally.

A raw client sends what Linux does. It has the guard file delegated, so the server never sees its
lock. Linux gives up an open after NFS4ERR_IO, but opens the file again after NFS4ERR_NO_GRACE.
With --control the server has no --delegate-to-all-clients, and grants the lock itself.
"""

import time

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status

RECORD = wire.ByteRange(0, 4096)


def check_write_after_revocation() -> tuple[bool, str, str]:
    options = [] if IS_CONTROL else ["--delegate-to-all-clients"]
    with Server("--log-size-mib", "32", *options, lease_seconds=3) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        request = kernel.build_open_request(b"guard", wire.SHARE_BOTH, create_mode=0o666)
        guard = kernel.adopt_open(expect_status(kernel.call(request), "OPEN"))
        if not guard.has_write_delegation:
            guard.acquire_lock(RECORD)
        ledger = kernel.open_file(b"ledger", create=True)
        kernel.disconnect()

        holder = server.connect_client(1001)
        holder.start_renewing()
        holder_guard = holder.open_file(b"guard")
        while holder_guard.request_lock(RECORD).status == wire.Status.DENIED:
            time.sleep(0.1)
        holder_ledger = holder.open_file(b"ledger")
        holder_ledger.write_data(0, b"new")

        kernel.establish_session()
        status = kernel.reclaim_open(ledger.handle).status
        kernel.complete_reclaim()
        if status == wire.Status.NO_GRACE:
            kernel.open_file(b"ledger").write_data(0, b"old")
        data = holder_ledger.read_data(0, 3)
        return data == b"new", "b'new'", f"{data}; reclaim: {wire.format_status(status)}"


run_scenario(check_write_after_revocation)
