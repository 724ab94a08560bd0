#!/usr/bin/env python3
"""A killed program's write, resent after a server restart, overwrites the next holder's data.

A raw client sends what Linux does: it reclaims the open but not the dead program's lock. Another
program on that host gets a lock before the write is resent. --control leaves that lock out.
With --guard-file the next holder guards its write with that same lock, in another file. The
write then first fails on the previous session, as any that was in flight at the restart does.
With --unseen nothing precedes the write: neither that attempt nor a busy slot.
"""

import sys

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status

RECORD = wire.ByteRange(0, 4096)


def check_resent_write() -> tuple[bool, str, str]:
    uses_guard = "--guard-file" in sys.argv
    is_unseen = "--unseen" in sys.argv
    has_lost_attempt = uses_guard and not is_unseen
    with Server("--log-size-mib", "32", lease_seconds=6 if has_lost_attempt else 90) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        file = kernel.open_file(b"ledger", create=True)
        file.acquire_lock(RECORD)
        kernel.disconnect()
        server.kill()
        server.start()
        if has_lost_attempt:
            kernel.reconnect_session(bind=False)
            reply = file.call(wire.build_write(file.stateid, 0, b"old"))
            expect_status(reply, "WRITE", wire.Status.BADSESSION)
        kernel.establish_session()
        file = kernel.adopt_open(expect_status(kernel.reclaim_open(file.handle), "reclaim"))
        kernel.complete_reclaim()
        # Linux gives the waiting write a slot at once, which its other requests report as busy.
        write_slot = None if is_unseen else kernel.slots.acquire_slot(kernel.request_timeout)

        holder = server.connect_client(1001).open_file(b"ledger")
        locked = holder.client.open_file(b"guard", create=True) if uses_guard else holder
        locked.acquire_lock(RECORD)
        holder.write_data(0, b"new")
        if uses_guard:
            locked.release_lock(RECORD)
        if not IS_CONTROL:
            kernel.open_file(b"guard", create=True).acquire_lock(RECORD)
        if write_slot is not None:
            kernel.slots.release_slot(write_slot, was_executed=False)
        reply = file.call(wire.build_write(file.stateid, 0, b"old"))
        data = holder.read_data(0, 3)
        return data == b"new", "b'new'", f"{data}; WRITE: {wire.format_status(reply.status)}"


run_scenario(check_resent_write)
