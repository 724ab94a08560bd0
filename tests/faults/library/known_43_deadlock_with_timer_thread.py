#!/usr/bin/env python3
"""A deadlock is not reported if a process has an unrelated timer thread.

With --control there is no such thread.
"""

import time

from harness import IS_CONTROL, ClientProcess, Server, run_scenario


def check_deadlock_is_reported():
    Server()
    processes = [ClientProcess(), ClientProcess()]
    if not IS_CONTROL:
        processes[0].run_source("threading.Timer(3600, print).start()")
    for index, process in enumerate(processes):
        process.run_source(f"ledger = client.open('ledger', 'c+'); lock = ledger.lock({index}, 1)")
    for index, process in enumerate(processes):
        process.send_source(f"with lock, ledger.lock({1 - index}, 1): pass")
        time.sleep(0.3)
    statuses = [process.receive_result(15)[0] for process in processes]
    return sorted(statuses) == ["DeadlockError", "ok"], ["ok", "DeadlockError"], statuses


if __name__ == "__main__":
    run_scenario(check_deadlock_is_reported)
