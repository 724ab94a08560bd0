#!/usr/bin/env python3
"""A kernel client's pending rename replaces the next holder's file after a partition.

A raw client sends what Linux 6.12 does: after its refused reclaim, it repeats the RENAME in its new
session. With --control the rename precedes the partition.
"""

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario, poll_until
from nfs_client import expect_status

RECORD = wire.ByteRange(0, 4096)
RENAME = [wire.PUTROOTFH, wire.SAVEFH, wire.build_rename(b"draft", b"ledger")]


def check_pending_rename() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", lease_seconds=3) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        guard = kernel.open_file(b"guard", create=True)
        guard.acquire_lock(RECORD)
        kernel.open_file(b"draft", create=True).write_data(0, b"old")
        if IS_CONTROL:
            expect_status(kernel.call(RENAME), "RENAME")
        kernel.disconnect()

        holder = server.connect_client()
        holder_guard = holder.open_file(b"guard")
        assert poll_until(lambda: holder_guard.request_lock(RECORD).status == wire.Status.OK, 60)
        holder.open_file(b"ledger", create=True).write_data(0, b"new")

        kernel.establish_session()
        expect_status(kernel.reclaim_open(guard.handle), "reclaim", wire.Status.IO)
        kernel.complete_reclaim()
        if not IS_CONTROL:
            kernel.call(RENAME)
        data = holder.open_file(b"ledger").read_data(0, 3)
        return data == b"new", "b'new'", str(data)


run_scenario(check_pending_rename)
