#!/usr/bin/env python3
"""The second of two waiters for one record is served first.

The first waiter uses open_and_lock on a file that its client has open already. With --same-client
it uses lock, in the holder's client. With --control it uses lock, in a client of its own.
"""

import sys
import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

WAITER = """
def wait_for_record():
    global grant_time
    with {call}:
        grant_time = time.monotonic()
thread = threading.Thread(target=wait_for_record)
thread.start()
"""
LOCK_CALL = "ledger.lock(0, 4096)"


def check_arrival_order():
    Server()
    holder, second_waiter = ClientProcess(), ClientProcess()
    first_waiter = holder if "--same-client" in sys.argv and not IS_CONTROL else ClientProcess()
    for process in {holder, first_waiter, second_waiter}:
        process.run_source("ledger = client.open('ledger', 'c+'); ledger.lock().release()")
    time.sleep(5)  # Unused ranges are returned.
    holder.run_source(f"lock = {LOCK_CALL}")
    time.sleep(1)
    first_call = "client.open_and_lock('ledger', 0, 4096)[1]"
    if IS_CONTROL or first_waiter is holder:
        first_call = LOCK_CALL
    for waiter, call in ((first_waiter, first_call), (second_waiter, LOCK_CALL)):
        waiter.run_source(WAITER.format(call=call))
        time.sleep(0.3)
    holder.run_source("lock.release()")
    waiters = {"first": first_waiter, "second": second_waiter}
    order = sorted(
        waiters, key=lambda name: waiters[name].run_source("thread.join() or grant_time")
    )
    return order == list(waiters), list(waiters), order


if __name__ == "__main__":
    run_scenario(check_arrival_order)
