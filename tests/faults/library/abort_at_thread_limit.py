#!/usr/bin/env python3
"""A server restart aborts a client process that cannot start another thread.

The process is at its RLIMIT_NPROC during the restart. With --control it has no such limit.
"""

import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario


def check_client_survives_restart():
    server = Server()
    program = ClientProcess()
    program.run_source("from resource import *; limits = getrlimit(RLIMIT_NPROC)")
    # Root is exempt from the limit.
    program.run_source("setrlimit(RLIMIT_CORE, (0, 0)); os.setuid(65534)")
    program.run_source(f"client = rangefs.Client({server.address!r})")
    program.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock()")
    if not IS_CONTROL:
        program.run_source("setrlimit(RLIMIT_NPROC, (2, limits[1]))")
    server.restart()
    time.sleep(2)
    expected = "the process reconnects, at the latest when the limit is raised"
    if program.process.poll() is not None:
        return False, expected, f"exitcode={program.process.poll()}"
    status, _ = program.try_source("setrlimit(RLIMIT_NPROC, limits); ledger.write(0, b'data')")
    return status != "timeout", expected, f"write: {status}"


if __name__ == "__main__":
    run_scenario(check_client_survives_restart)
