#!/usr/bin/env python3
"""A lock on a free record waits for ever behind two waiters of the same client.

A transaction holds record 0 of a shared file. Two other threads wait for a shared lock on the whole
file. The transaction then locks record 1, which nobody holds. No fault is injected. With --control
only one thread waits.
"""

import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

MAX_WAIT_SECONDS = 60


def check_free_record_is_granted():
    server = Server()
    other_user, program = ClientProcess(), ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+')")
    program.run_source("ledger = client.open('ledger'); first_lock = ledger.lock(0, 4096)")
    for _ in range(1 if IS_CONTROL else 2):
        program.run_source(
            "threading.Thread(target=lambda: ledger.lock(shared=True).release()).start()"
        )
        time.sleep(0.2)
    time.sleep(0.5)
    start_time = time.monotonic()
    status, _ = program.try_source(
        "with first_lock, ledger.lock(4096, 4096): pass", MAX_WAIT_SECONDS
    )
    if status == "timeout":
        print(server.run_admin_command("locks", "/ledger"))
    return (
        status == "ok",
        "record 1 is granted within a few seconds",
        f"{status} after {time.monotonic() - start_time:.1f} s",
    )


if __name__ == "__main__":
    run_scenario(check_free_record_is_granted)
