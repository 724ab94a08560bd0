#!/usr/bin/env python3
"""A lock_and_read that times out also releases an earlier, acknowledged lock.

The earlier lock is still in flight when the call starts. With --control it has completed.
"""

import time

from harness import ClientProcess, Proxy, ScenarioProcess, Server, run_scenario


def check_earlier_lock_stays_held():
    Server()
    other_user = ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+', delegation=False)")
    holder = ScenarioProcess("time_out_overlapping_lock", Proxy(delay_seconds=0.2).address)
    print("result of lock_and_read:", holder.read_line())
    time.sleep(1)
    status, _ = other_user.try_source("lock = ledger.lock(0, 4096, timeout=0)")
    expected = "LockConflictError"
    return status == expected, f"the other process's lock on record 0 gives {expected}", status


if __name__ == "__main__":
    run_scenario(check_earlier_lock_stays_held)
