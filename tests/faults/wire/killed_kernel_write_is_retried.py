#!/usr/bin/env python3
"""A killed program's delayed write overwrites the data of the next holder of its guard lock.

A raw client sends what Linux 6.12 does for O_DIRECT: it unlocks at the kill, and then retries the
WRITE that got NFS4ERR_DELAY. With --same-host the next holder is on that client too.
With --third-holder, that client takes the guard again and writes the same range before the retry.
The retry is withheld until the unlock has succeeded. With --control it precedes the unlock.
"""

import signal
import sys

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from lock_holder import StoppedDelegationHolder
from nfs_client import expect_status

RECORD = wire.ByteRange(0, 4096)
SUPERSEDED_OFFSET, UNCHANGED_OFFSET, EARLIER_OFFSET = 0, 100, 200


def check_retried_write() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--park-timeout-ms", "200", lease_seconds=6) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        guard = kernel.open_file(b"guard", create=True)
        guard.acquire_lock(RECORD)
        ledger = kernel.open_file(b"ledger", create=True)
        ledger.write_data(0, bytes(4096))

        def build_old_write(offset: int) -> wire.Operation:
            return wire.build_write(ledger.stateid.replace_seqid(0), offset, b"old")

        with StoppedDelegationHolder(server.port) as desktop:
            for offset in (SUPERSEDED_OFFSET, UNCHANGED_OFFSET, EARLIER_OFFSET):
                expect_status(ledger.call(build_old_write(offset), ()), "WRITE", wire.Status.DELAY)
            desktop.process.send_signal(signal.SIGCONT)

            holder = kernel if "--same-host" in sys.argv else server.connect_client(1001)
            holder_ledger = holder.open_file(b"ledger")
            holder_ledger.write_data(EARLIER_OFFSET, b"before the unlock")
            if IS_CONTROL:
                expect_status(ledger.call(build_old_write(SUPERSEDED_OFFSET)), "WRITE")
            # Two retries arrive after the first attempt of the unlock, and must succeed.
            unlock = guard.call(wire.build_locku(guard.lock_stateid, RECORD), ())
            for offset in (UNCHANGED_OFFSET, EARLIER_OFFSET):
                expect_status(ledger.call(build_old_write(offset)), f"WRITE at {offset}")
            if unlock.status != wire.Status.OK:
                guard.release_lock(RECORD)
            holder_guard = holder.open_file(b"guard")
            expect_status(holder_guard.request_lock(RECORD, owner=b"next"), "LOCK")
            holder_ledger.write_data(SUPERSEDED_OFFSET, b"new data")
            if "--third-holder" in sys.argv:
                holder_guard.release_lock(RECORD, b"next")
                expect_status(kernel.open_file(b"guard").request_lock(RECORD, owner=b"3"), "LOCK")
                write = wire.build_write(ledger.stateid.replace_seqid(0), SUPERSEDED_OFFSET, b"new")
                status = ledger.call(write).status
                if status != wire.Status.OK:
                    return False, "the third holder's WRITE succeeds", wire.format_status(status)
            # Either request can be the retry, and the other one a live program's.
            for _ in range(0 if IS_CONTROL else 2):
                ledger.call(build_old_write(SUPERSEDED_OFFSET))
            data = holder_ledger.read_data(SUPERSEDED_OFFSET, 8)
            expect_status(ledger.call(build_old_write(UNCHANGED_OFFSET)), "a repeated WRITE")
            write = wire.build_write(ledger.stateid.replace_seqid(0), SUPERSEDED_OFFSET, b"other")
            expect_status(ledger.call(write), "a WRITE of other data")
        return data == b"new data", "b'new data'", str(data)


run_scenario(check_retried_write)
