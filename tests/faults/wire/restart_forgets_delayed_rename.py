#!/usr/bin/env python3
"""After a restart, a killed program's delayed rename lands after its guard lock has passed on.

A raw client sends what Linux does. It sleeps between two attempts of the RENAME, so it sends none
on the previous session, and it reclaims the guard's open but not the dead program's lock.
With --second-restart it then closes the guard, and the server restarts again.
With --control the retry precedes the next holder's first LOCK.
"""

import signal
import sys

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from lock_holder import StoppedDelegationHolder
from nfs_client import RETRY_LATER, expect_status

RECORD = wire.ByteRange(0, 4096)
RENAME = [wire.PUTROOTFH, wire.SAVEFH, wire.build_rename(b"draft", b"ledger")]


def check_retried_rename() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        kernel.open_file(b"ledger", create=True).close()
        draft = kernel.open_file(b"draft", create=True)
        draft.write_data(0, b"old")
        draft.close()
        guard = kernel.open_file(b"guard", create=True)
        guard.acquire_lock(RECORD)

        def restart_server() -> None:
            kernel.disconnect()
            server.kill()
            server.start()
            kernel.establish_session()

        with StoppedDelegationHolder(server.port) as desktop:
            expect_status(kernel.call(RENAME, ()), "RENAME", wire.Status.DELAY)
            restart_server()
            guard = kernel.adopt_open(expect_status(kernel.reclaim_open(guard.handle), "reclaim"))
            kernel.complete_reclaim()
            if "--second-restart" in sys.argv:
                guard.close()
                restart_server()
                kernel.complete_reclaim()
            desktop.process.send_signal(signal.SIGCONT)

            holder = server.connect_client()
            holder_guard = holder.open_file(b"guard")
            is_locked = (
                not IS_CONTROL
                and holder_guard.request_lock(RECORD, retry_on=()).status == wire.Status.OK
            )
            if not is_locked:
                expect_status(kernel.call(RENAME, RETRY_LATER), "RENAME")
                holder_guard.acquire_lock(RECORD)
            holder.open_file(b"ledger").write_data(0, b"new")
            if is_locked:
                kernel.call(RENAME, RETRY_LATER)
            data = holder.open_file(b"ledger").read_data(0, 3)
        return data == b"new", "b'new'", str(data)


run_scenario(check_retried_rename)
