#!/usr/bin/env python3
"""A later waiter is served before those that another client has not sent to the server.

One client has 560 waiters for a record, of which it sends 512. A second client then starts to wait.
With --control the first client has 400 waiters.
"""

import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

WAITER_COUNT = 400 if IS_CONTROL else 560
WAITER_SOURCE = """
grant_times = []
def wait_for_record(file):
    with file.lock(0, 4096):
        grant_times.append(time.monotonic())
files = [client.open('ledger') for _ in range({count})]
threads = [threading.Thread(target=wait_for_record, args=(file,)) for file in files]
for thread in threads:
    thread.start()
"""


def check_arrival_order():
    Server()
    holder, early_client, late_client = (ClientProcess() for _ in range(3))
    holder.run_source("ledger = client.open('ledger', 'c+', delegation=False)")
    holder.run_source("lock = ledger.lock(0, 4096)")
    for process, count in ((early_client, WAITER_COUNT), (late_client, 1)):
        process.run_source(WAITER_SOURCE.format(count=count), 60)
        time.sleep(2)
    holder.run_source("lock.release()")
    early_times, (late_time,) = (
        process.run_source("[thread.join() for thread in threads] and grant_times", 60)
        for process in (early_client, late_client)
    )
    passed_count = sum(grant_time > late_time for grant_time in early_times)
    return passed_count == 0, "the last waiter passes none", f"it passes {passed_count}"


run_scenario(check_arrival_order)
