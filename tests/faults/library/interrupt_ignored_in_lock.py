#!/usr/bin/env python3
"""Ctrl-C does not end Python's File.lock() while the server is down.

The fifth lock on a shared file asks for ranges. With --control it is the third, which does not.
"""

import os
import signal
import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

INTERRUPTIBLE_LOCK = """
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
def acquire_lock():
    try:
        ledger.lock(0, 4096)
    except KeyboardInterrupt:
        return "KeyboardInterrupt"
    return "granted"
"""


def check_signal_interrupts_lock():
    server = Server()
    other_user, locker = ClientProcess(), ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+')")
    locker.run_source(INTERRUPTIBLE_LOCK)
    locker.run_source("ledger = client.open('ledger')")
    locker.run_source(f"for _ in range({2 if IS_CONTROL else 4}): ledger.lock(0, 4096).release()")
    server.kill()
    locker.send_source("acquire_lock()")
    time.sleep(0.5)
    for signal_count in range(1, 4):
        os.kill(locker.process.pid, signal.SIGINT)
        result = locker.receive_result(5)
        if result[0] != "timeout":
            break
    return (
        (signal_count, result) == (1, ("ok", "KeyboardInterrupt")),
        "KeyboardInterrupt within 5 s of the first SIGINT",
        f"result={result} after signal_count={signal_count}, 5 s apart",
    )


if __name__ == "__main__":
    run_scenario(check_signal_interrupts_lock)
