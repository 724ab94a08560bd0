#!/usr/bin/env python3
"""A kernel client reclaims its lock when 0.3.0 and this version take turns on one store.

Only this version stores the client's verifier in its recovery record. The control has no 0.3.0.
"""

import os

import harness
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status
import wire_format as wire

RECORD = wire.ByteRange(0, 4096)


def check_reclaims() -> tuple[bool, str, str]:
    current = harness.PROGRAM
    previous = current if IS_CONTROL else os.path.join(os.environ["RANGEFS_0_3_0"], "build/rangefs")
    harness.PROGRAM = previous
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.2 desktop")
        file = kernel.open_file(b"ledger", create=True)
        file.acquire_lock(RECORD)
        statuses = []
        for harness.PROGRAM in (current, previous, current):
            kernel.disconnect()
            server.kill()
            server.start()
            kernel.establish_session()
            file = kernel.adopt_open(expect_status(kernel.reclaim_open(file.handle), "reclaim"))
            statuses.append(wire.format_status(file.request_lock(RECORD, reclaim=True).status))
            kernel.complete_reclaim()
        return statuses == 3 * ["OK"], str(3 * ["OK"]), str(statuses)


run_scenario(check_reclaims)
