#!/usr/bin/env python3
"""Each unlock that is queued during an outage takes longer than the one before it.

The server is paused past the lease, while another thread has a write that the locks may guard.
The unlocks then return at once, and are queued. With --control there is no such write.
"""

import signal
import time

import harness

BATCH_SIZE, BATCH_COUNT = 1000, 20
SOURCE = f"""
def release_batch():
    start_time = time.thread_time()
    for _ in range({BATCH_SIZE}):
        locks.pop().release()
    return time.thread_time() - start_time

file, report = client.open('ledger', 'c+'), client.open('report', 'c+')
locks = [file.lock(index * 4096, 4096) for index in range({BATCH_SIZE * BATCH_COUNT})]
"""


def check_cpu_time(environment, is_control):
    environment.start_server("--lease-seconds", 5)
    program = environment.start_client("program")
    program.run_source(SOURCE)
    environment.server.send_signal(signal.SIGSTOP)
    time.sleep(5)
    if not is_control:
        program.run_source("threading.Thread(target=report.write, args=(0, b'total')).start()")
        time.sleep(0.5)
    times = [program.run_source("release_batch()") for _ in range(BATCH_COUNT)]
    program.run_source("start_time = time.process_time()")
    environment.server.send_signal(signal.SIGCONT)
    program.run_source("file.lock().release()", timeout=100)
    drain_time = program.run_source("time.process_time() - start_time")
    limit, drain_limit = 20 * times[0], 5 * BATCH_COUNT * times[0]
    return (
        times[-1] < limit and drain_time < drain_limit,
        f"the last batch uses under {limit:.3f} s of CPU time, and running all {drain_limit:.3f} s",
        f"they took {times[-1]:.3f} s and {drain_time:.3f} s; the first took {times[0]:.3f} s",
    )


harness.run_scenario(check_cpu_time)
