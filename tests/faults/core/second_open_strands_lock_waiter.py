#!/usr/bin/env python3
"""A second open of a file, during a waiting `open_and_lock`, leaves a free record unavailable.

One thread waits in `open_and_lock`. Another thread of its client opens the same file. The holder
then unlocks. The server refuses the woken LOCK, because its client now has two opens, but keeps its
waiter at the head of the queue. Nobody gets the record until that waiter expires.

With --control the second thread opens another file.
"""

import time

import harness

ROUND_COUNT = 5
MAX_WAIT_SECONDS = 0.5
WAITER_SOURCE = """
def wait_for_record(path):
    global grant_time
    with client.open_and_lock(path, 0, 8)[0]:
        grant_time = time.monotonic()
"""


def measure_waits(environment, is_control):
    environment.start_server()
    holder, program = environment.start_client("holder"), environment.start_client("program")
    program.run_source(WAITER_SOURCE)
    waits = []
    for index in range(ROUND_COUNT):
        path = f"ledger{index}"
        holder.run_source(f"lock = client.open({path!r}, 'x+', delegation=False).lock(0, 8)")
        program.run_source(f"thread = threading.Thread(target=wait_for_record, args=[{path!r}])")
        program.run_source("thread.start()")
        time.sleep(0.2)
        program.run_source(f"second = client.open({'other' if is_control else path!r}, 'c+')")
        release_time = holder.run_source("lock.release() or time.monotonic()")
        waits.append(round(program.run_source("thread.join() or grant_time") - release_time, 3))
    return (
        min(waits) < MAX_WAIT_SECONDS,
        f"the only waiter gets the record within {MAX_WAIT_SECONDS} s of its release",
        f"seconds from the release to the grant: {waits}",
    )


harness.run_scenario(measure_waits)
