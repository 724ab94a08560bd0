#!/usr/bin/env python3
"""A process that stays at its RLIMIT_NPROC does not reconnect after a restart, and loses its lock.

With --control it has no such limit.
"""

from harness import IS_CONTROL, ClientProcess, Server, run_scenario


def check_reclaim():
    server = Server()
    program = ClientProcess()
    program.run_source("from resource import *; os.setuid(65534)")  # Root is exempt from the limit.
    program.run_source(f"client = rangefs.Client({server.address!r})")
    program.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock()")
    expected, _ = program.try_source("ledger.write(0, b'before')")
    if not IS_CONTROL:
        program.run_source("setrlimit(RLIMIT_NPROC, (1, 1))")
    server.restart()
    actual, _ = program.try_source("ledger.write(0, b'after')", 30)
    return actual == expected, f"write: {expected}", f"write: {actual}"


if __name__ == "__main__":
    run_scenario(check_reclaim)
