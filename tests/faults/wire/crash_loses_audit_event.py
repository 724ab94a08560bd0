#!/usr/bin/env python3
"""A removal is acknowledged before its audit event is written, so a crash loses the event.

A FIFO without a reader stands for a slow disk under audit.log. The control waits for the event,
which the restart must then not repeat.
"""

import contextlib
import os

from harness import IS_CONTROL, Server, run_scenario, poll_until
import wire_format as wire


def check_audit_log() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        audit_path = server.data_directory / "audit.log"

        def has_event() -> bool:
            return audit_path.exists() and b'"/ledger"' in audit_path.read_bytes()

        client = server.connect_client()
        client.open_file(b"ledger", create=True).close()
        if not IS_CONTROL:
            os.mkfifo(audit_path)
        with contextlib.suppress(TimeoutError):
            client.call([wire.PUTROOTFH, wire.build_remove(b"ledger")])
        if IS_CONTROL:
            poll_until(has_event, 30)
        server.kill()
        if not IS_CONTROL:
            audit_path.unlink()
        server.start()
        reply = server.connect_client().call([wire.PUTROOTFH, wire.build_lookup(b"ledger")])
        is_removed = reply.status != wire.Status.OK
        count = sum(event["event"] == "remove" for event in server.read_audit_events())
        return count == is_removed, "one event for the removal", f"{is_removed=} {count=}"


run_scenario(check_audit_log)
