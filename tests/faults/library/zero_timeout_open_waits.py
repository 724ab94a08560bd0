#!/usr/bin/env python3
"""open_and_lock(timeout=0) and open(timeout=0) wait without a bound.

The first call is on a file in its grace period, and the second is made while the server is down.
With --control both have timeout=0.001.
"""

import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Server, run_scenario

TIMEOUT = 0.001 if IS_CONTROL else 0
MAX_CALL_SECONDS = 5


def measure_call(process, source):
    start_time = time.monotonic()
    status, _ = process.try_source(f"result = {source}", LEASE_SECONDS + 5)
    duration = time.monotonic() - start_time
    return duration, f"{source}: {status} after {duration:.1f} s"


def check_zero_timeout_bounds_open():
    server = Server()
    holder, opener = ClientProcess(), ClientProcess()
    holder.run_source("lock = client.open('ledger', 'c+').lock(0, 4096)")
    holder.pause_process()
    server.restart()
    opener.run_source("client.list_directory()")
    results = [measure_call(opener, f"client.open_and_lock('ledger', 0, 4096, timeout={TIMEOUT})")]
    server.kill()
    results.append(measure_call(opener, f"client.open('other', timeout={TIMEOUT})"))
    return (
        all(duration < MAX_CALL_SECONDS for duration, _ in results),
        f"each call raises GracePeriodError or WaitTimeoutError within {MAX_CALL_SECONDS} s",
        "; ".join(description for _, description in results),
    )


if __name__ == "__main__":
    run_scenario(check_zero_timeout_bounds_open)
