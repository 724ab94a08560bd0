#!/usr/bin/env python3
"""A program cannot close a file whose transfer never fits, so nobody can lock that file.

It has 500 local locks in one file, and a restart with a lower limit leaves room for 400. A clerk
recalls the file. The library repeats the transfer without a bound, and the releases that would
make it fit wait behind it. With --control the restart keeps the limit.
"""

import time

import harness

LOCK_COUNT = 500
TIMEOUT_SECONDS = 40


def check_close(environment, is_control):
    environment.start_server("--max-stateids-per-client", 1000)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+')")
    holder.run_source(f"locks = [file.lock(n * 4096, 4096) for n in range({LOCK_COUNT})]")
    environment.stop_server()
    environment.start_server("--max-stateids-per-client", 1000 if is_control else 100)
    clerk = environment.start_client("clerk")
    clerk.send_source("client.open('ledger', 'r+').lock(1 << 30, 4096, timeout=60).release()")
    time.sleep(3)
    holder.send_source("file.close()")
    status = holder.read_reply(TIMEOUT_SECONDS).status
    return status != "timeout", f"close returns within {TIMEOUT_SECONDS} s", status


harness.run_scenario(check_close)
