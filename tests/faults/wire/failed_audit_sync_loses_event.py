#!/usr/bin/env python3
"""After a failed sync of audit.log, a restart takes the cached lines for durable.

Linux marks the pages of a failed sync clean, so only the bytes that are written again reach the
disk.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import Server, run_scenario, poll_until
import wire_format as wire


def check_audit_log() -> tuple[bool, str, str]:
    directory = Path(tempfile.mkdtemp())
    library_path, writes_path = directory / "audit_sync_shim.so", directory / "writes"
    source_path = Path(__file__).with_name("audit_sync_shim.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    writes_path.touch()
    os.environ.update(
        LD_PRELOAD=str(library_path), AUDIT_WRITES_PATH=str(writes_path), FAILS_AUDIT_SYNC="1"
    )
    with Server("--log-size-mib", "32") as server:
        audit_path = server.data_directory / "audit.log"
        client = server.connect_client()
        client.open_file(b"ledger", create=True).close()
        client.call([wire.PUTROOTFH, wire.build_remove(b"ledger")])
        assert poll_until(lambda: audit_path.exists() and b"/ledger" in audit_path.read_bytes(), 60)
        assert poll_until(lambda: b"cannot sync" in server.log_path.read_bytes(), 60)
        server.kill()
        del os.environ["FAILS_AUDIT_SYNC"]
        server.start()
        is_rewritten = bool(poll_until(lambda: b"/ledger" in writes_path.read_bytes(), 30))
        paths = [event["path"] for event in server.read_audit_events() if "path" in event]
        actual, expected = (is_rewritten, paths), (True, ["/ledger"])
        return actual == expected, f"(is_rewritten, paths) = {expected}", str(actual)


run_scenario(check_audit_log)
