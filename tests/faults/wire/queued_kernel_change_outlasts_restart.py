#!/usr/bin/env python3
"""After a restart, a killed program's change arrives 2 s after the reclaims, and after its guard
lock has passed on.

A raw client sends what Linux does. The change had no slot on the previous session, and gets one
after RECLAIM_COMPLETE. It is a WRITE, which the next holder's read must see, or with --rename a
RENAME. With --silent the host sends nothing until the next holder has read; the change must then
fail. With --control the change precedes the next holder's LOCK.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status

RECORD = wire.ByteRange(0, 4096)
IS_SILENT = "--silent" in sys.argv


def check_late_change() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server, ThreadPoolExecutor() as executor:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        draft, ledger, guard = (
            kernel.open_file(name, create=True) for name in (b"draft", b"ledger", b"guard")
        )
        draft.write_data(0, b"two")
        draft.close()
        ledger.write_data(0, b"one")
        guard.acquire_lock(RECORD)
        kernel.disconnect()
        server.kill()
        server.start()
        kernel.answers_probes = not IS_SILENT
        kernel.establish_session()
        expect_status(kernel.reclaim_open(guard.handle), "reclaim")
        ledger = kernel.adopt_open(expect_status(kernel.reclaim_open(ledger.handle), "reclaim"))
        slot = kernel.slots.acquire_slot(kernel.request_timeout)
        kernel.complete_reclaim()
        change = [wire.build_putfh(ledger.handle), wire.build_write(ledger.stateid, 0, b"two")]
        if "--rename" in sys.argv:
            change = [wire.PUTROOTFH, wire.SAVEFH, wire.build_rename(b"draft", b"ledger")]
        holder = server.connect_client(1001)

        def send_change() -> None:
            reply = kernel.call_on_slot(slot, change)
            kernel.slots.release_slot(slot, was_executed=True)
            expect_status(reply, "change", wire.Status.OK, *[wire.Status.IO] * IS_SILENT)

        def read_under_lock() -> bytes:
            holder.open_file(b"guard").acquire_lock(RECORD)
            return holder.open_file(b"ledger").read_data(0, 3)

        if IS_CONTROL:
            send_change()
        first_read = executor.submit(read_under_lock)
        wait([first_read], timeout=60 if IS_SILENT else 2)
        if not IS_CONTROL:
            send_change()
        expected, actual = first_read.result(), holder.open_file(b"ledger").read_data(0, 3)
        return actual == expected, str(expected), str(actual)


run_scenario(check_late_change)
