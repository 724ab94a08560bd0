#!/usr/bin/env python3
"""Prints the outcome of a kernel client's write in two faulty and two correct sequences."""

import os
import sys

import wire_format as wire
from harness import Server, run_scenario

RECORD = wire.ByteRange(0, 4096)


def measure_outcomes() -> tuple[bool, str, str]:
    if "--reset-at-lock" in sys.argv:
        os.environ["RANGEFS_RESET_AT_LOCK"] = "1"
    outcomes = {}
    for name in ("late", "late-after-next-lock", "under-next-lock", "unlocked-other-file"):
        with Server("--log-size-mib", "32") as server:
            kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
            guard, file = (kernel.open_file(path, create=True) for path in (b"guard", b"file"))
            guard.acquire_lock(RECORD)
            guard.release_lock(RECORD)
            server.connect_client(1001).open_file(b"file").write_data(0, b"new")
            if "next-lock" in name:
                guard.acquire_lock(RECORD)
            if name == "late-after-next-lock":
                guard.release_lock(RECORD)
            status = file.call(wire.build_write(file.stateid, 0, b"old")).status
            outcomes[name] = wire.format_status(status)
    return True, "", str(outcomes)


run_scenario(measure_outcomes)
