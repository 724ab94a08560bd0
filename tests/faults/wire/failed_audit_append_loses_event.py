#!/usr/bin/env python3
"""The event of a removal is lost for good if audit.log cannot be appended to at that time.

With --partial-line, audit.log also ends in a partial line at the restart, as after a crash during
its write.
"""

import json
import sys

from harness import Server, run_scenario, poll_until
import wire_format as wire


def check_audit_log() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        audit_path = server.data_directory / "audit.log"
        client = server.connect_client()
        client.open_file(b"ledger", create=True).close()
        audit_path.mkdir()
        client.call([wire.PUTROOTFH, wire.build_remove(b"ledger")])
        assert poll_until(lambda: b"cannot append" in server.log_path.read_bytes(), 30)
        # This makes an erasure of the event's row durable.
        client.open_file(b"later", create=True).close()
        server.kill()
        audit_path.rmdir()
        partial_line = '{"path":"' + 45_000 * "a" if "--partial-line" in sys.argv else ""
        audit_path.write_text('{"event":"remove","path":"/earlier"}\n' + partial_line)
        server.start()
        try:
            events = server.read_audit_events()
        except json.JSONDecodeError as error:
            return False, "only valid lines", str(error)
        actual = [event["path"] for event in events if event["event"] == "remove"]
        expected = ["/earlier", "/ledger"]
        return actual == expected, str(expected), str(actual)


run_scenario(check_audit_log)
