#!/usr/bin/env python3
"""A killed program's write lands after its unlock, because Linux had not started the request.

A raw client sends what Linux does if the write's worker does not run until after the unlock: the
WRITE then has the next xid, and the LOCKU reports no other slot. With --control the worker has run,
so the WRITE has a slot and an earlier xid, and is only transmitted late.
"""

import itertools

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario

RECORD = wire.ByteRange(0, 4096)


def check_late_write() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        kernel.stop_renewing()
        guard, ledger = (kernel.open_file(name, create=True) for name in (b"guard", b"ledger"))
        guard.acquire_lock(RECORD)
        holder = server.connect_client(1001)
        holder_guard, holder_ledger = holder.open_file(b"guard"), holder.open_file(b"ledger")
        if IS_CONTROL:
            slot, xid = kernel.slots.acquire_slot(1), next(kernel.connection._xids)
        is_unlocked = guard.call(wire.build_locku(guard.lock_stateid, RECORD), ()).status == 0
        if is_unlocked:
            holder_guard.acquire_lock(RECORD)
            holder_ledger.write_data(0, b"fresh")
        if IS_CONTROL:
            kernel.slots.release_slot(slot, was_executed=False)
            kernel.connection._xids = itertools.chain([xid], kernel.connection._xids)
        ledger.call(wire.build_write(ledger.stateid.replace_seqid(0), 0, b"stale"))
        if not is_unlocked:
            guard.release_lock(RECORD)
            holder_guard.acquire_lock(RECORD)
            holder_ledger.write_data(0, b"fresh")
        data = holder_ledger.read_data(0, 5)
        return data == b"fresh", "the next holder reads its b'fresh'", f"it reads {data}"


run_scenario(check_late_write)
