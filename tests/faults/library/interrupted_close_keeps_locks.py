#!/usr/bin/env python3
"""After Ctrl-C during Python's File.close(), a second close succeeds and releases nothing.

The round trip is 200 ms. With --control no signal is sent.
"""

import os
import signal
import time

from harness import IS_CONTROL, ClientProcess, Proxy, Server, run_scenario

CLOSE_TWICE = """
try:
    ledger.close()
    time.sleep(1)
except KeyboardInterrupt:
    pass
ledger.close()
"""


def check_second_close_releases_locks():
    Server()
    other_user, program = ClientProcess(), ClientProcess(Proxy(delay_seconds=0.1).address)
    other_user.run_source("ledger = client.open('ledger', 'c+')")
    program.run_source("import signal; signal.signal(signal.SIGINT, signal.default_int_handler)")
    program.run_source(
        "ledger = client.open('ledger'); locks = [ledger.lock(i, 1) for i in range(3)]"
    )
    program.send_source(CLOSE_TWICE)
    time.sleep(0.1)
    if not IS_CONTROL:
        os.kill(program.process.pid, signal.SIGINT)
    assert program.receive_result()[0] == "ok"
    status, _ = other_user.try_source("lock = ledger.lock(timeout=15)")
    return status == "ok", "another process locks the closed file: ok", status


if __name__ == "__main__":
    run_scenario(check_second_close_releases_locks)
