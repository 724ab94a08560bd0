#!/usr/bin/env python3
"""WANT_DELEGATION grants a read delegation of a file on which another client holds an exclusive
lock.

The holder locks through a read-write open and then sends OPEN_DOWNGRADE to read access, which keeps
the lock. A read delegation lets its holder grant shared locks locally. The control omits the
downgrade.
"""

from harness import IS_CONTROL, Server, run_scenario
import wire_format as wire

OPEN_DOWNGRADE, WANT_DELEGATION = 21, 56
WANT_READ_DELEGATION, CLAIM_FH = 0x100, 4
RECORD = wire.ByteRange(0, 4096)


def check_delegation() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--delegate-to-all-clients") as server:
        holder, reader = server.connect_client(1000), server.connect_client(1001)
        file = holder.open_file(b"ledger", create=True)
        file.acquire_lock(RECORD)
        if not IS_CONTROL:
            arguments = file.stateid.pack() + wire.pack_uint32(0, wire.SHARE_READ, 0)
            file.call(wire.Operation(OPEN_DOWNGRADE, arguments, wire.Reader.read_stateid))
        put_handle = wire.build_putfh(file.handle)
        request = wire.Operation(
            WANT_DELEGATION,
            wire.pack_uint32(WANT_READ_DELEGATION, CLAIM_FH),
            wire.Reader.read_uint32,
        )
        is_delegated = (
            reader.call([put_handle, request]).results.get(WANT_DELEGATION) == wire.DELEGATE_READ
        )
        reply = server.connect_client(1002).call(
            [put_handle, wire.build_lockt(0, b"x", RECORD, wire.READ_LOCK)]
        )
        is_locked = reply.status == wire.Status.DENIED
        return (
            not (is_delegated and is_locked),
            "no read delegation while the exclusive lock is held",
            f"read delegation granted: {is_delegated}; exclusive lock held: {is_locked}",
        )


run_scenario(check_delegation)
