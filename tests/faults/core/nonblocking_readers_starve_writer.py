#!/usr/bin/env python3
"""Overlapping readers that take non-blocking shared locks starve a waiting writer of one record.

Three clients each hold the record for 0.1 s at a time. With --control their locks are blocking.
"""

import time

import harness

READER_SOURCE = """
def read_records(timeout):
    while True:
        try:
            with file.lock(0, 4096, shared=True, timeout=timeout):
                time.sleep(0.1)
        except rangefs.LockConflictError:
            time.sleep(0.01)
"""


def check_fairness(environment, is_control):
    environment.start_server()
    writer, *readers = (environment.start_client("client") for _ in range(4))
    for agent in (writer, *readers):
        agent.run_source("file = client.open('ledger', 'c+')")
    for reader in readers:
        reader.run_source(READER_SOURCE)
        timeout = None if is_control else 0
        reader.run_source(f"threading.Thread(target=read_records, args=[{timeout}]).start()")
        time.sleep(0.033)
    lock = writer.try_command("file.lock(0, 4096, timeout=10).release()")
    return (
        lock["error"] is None and lock["seconds"] < 3,
        "the writer is served within 3 T = 0.3 s",
        f"{lock['error'] or 'granted'} after {lock['seconds']:.2f} s",
    )


harness.run_scenario(check_fairness)
