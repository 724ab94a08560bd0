#!/usr/bin/env python3
"""A whole-file lock starves behind staggered record locks of 6 s.

With --control each record lock is held for 1 s.
"""

import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

HOLD_SECONDS = 1 if IS_CONTROL else 6
MAX_WAIT_SECONDS = 60


def check_whole_file_lock_is_granted():
    Server()
    writer, *readers = (ClientProcess() for _ in range(4))
    for process in (writer, *readers):
        process.run_source("ledger = client.open('ledger', 'c+')")
    for index, reader in enumerate(readers):
        reader.send_source(
            "while True:\n"
            f"    with ledger.lock({index} * 4096, 4096, shared=True): time.sleep({HOLD_SECONDS})"
        )
        time.sleep(HOLD_SECONDS / len(readers))
    start_time = time.monotonic()
    status, _ = writer.try_source("lock = ledger.lock()", MAX_WAIT_SECONDS)
    return (
        status == "ok",
        f"granted within about {3 * HOLD_SECONDS} s",
        f"{status} after {time.monotonic() - start_time:.1f} s",
    )


if __name__ == "__main__":
    run_scenario(check_whole_file_lock_is_granted)
