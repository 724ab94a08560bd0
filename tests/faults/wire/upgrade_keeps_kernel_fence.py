#!/usr/bin/env python3
"""A fence that release 0.5.0 has stored stays in force after the upgrade.

A raw client sends what Linux does. With --control it releases its lock before the partition.
"""

import os
from pathlib import Path

import harness
import wire_format as wire
from harness import IS_CONTROL, Server, poll_until, run_scenario

RECORD = wire.ByteRange(0, 4096)
RENAME = [wire.PUTROOTFH, wire.SAVEFH, wire.build_rename(b"draft", b"ledger")]
CURRENT_PROGRAM = harness.PROGRAM


def check_fence() -> tuple[bool, str, str]:
    harness.PROGRAM = Path(os.environ["RANGEFS_0_5_0"], "build/rangefs")
    with Server("--log-size-mib", "32", lease_seconds=3) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        guard = kernel.open_file(b"guard", create=True)
        guard.acquire_lock(RECORD)
        kernel.open_file(b"draft", create=True).close()
        if IS_CONTROL:
            guard.release_lock(RECORD)
        kernel.disconnect()
        holder_guard = server.connect_client().open_file(b"guard")
        assert poll_until(lambda: holder_guard.request_lock(RECORD).status == wire.Status.OK, 60)

        server.kill()
        harness.PROGRAM = CURRENT_PROGRAM
        server.start()
        kernel.establish_session()
        kernel.complete_reclaim()
        actual = wire.format_status(kernel.call(RENAME).status)
        expected = wire.format_status(wire.Status.OK if IS_CONTROL else wire.Status.IO)
        return actual == expected, expected, actual


run_scenario(check_fence)
