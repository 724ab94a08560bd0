#!/usr/bin/env python3
"""Client.close() does not end a pending read or lock test, and waits a lease for it.

One thread's call waits for a stopped client: a lock test for a recall, or with --read a read for
the grace period. With --control the pending call is a lock.
"""

import sys
import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Server, run_scenario

MAX_CLOSE_SECONDS = 5


def check_close_ends_pending_call():
    server = Server()
    holder, waiter = ClientProcess(), ClientProcess()
    holder.run_source("ledger = client.open('ledger', 'c+'); ledger.write(0, b'record')")
    waiter.run_source("ledger = client.open('ledger')")
    holder.pause_process()
    method = "test_lock"
    if "--read" in sys.argv:
        method = "read"
        server.restart()
    if IS_CONTROL:
        method = "lock"
    waiter.run_source(
        "import concurrent.futures; executor = concurrent.futures.ThreadPoolExecutor()"
    )
    waiter.run_source(f"future = executor.submit(ledger.{method}, 0, 6); time.sleep(0.5)")
    start_time = time.monotonic()
    waiter.run_source("client.close()", LEASE_SECONDS + 10)
    duration = time.monotonic() - start_time
    error = waiter.run_source("repr(future.exception())")
    return (
        duration < MAX_CLOSE_SECONDS,
        (
            f"Client.close() returns within {MAX_CLOSE_SECONDS} s, and {method} raises"
            " ClientClosedError"
        ),
        (
            f"Client.close() took {duration:.1f} s with lease={LEASE_SECONDS} s; {method} raised"
            f" {error}"
        ),
    )


if __name__ == "__main__":
    run_scenario(check_close_ends_pending_call)
