#!/usr/bin/env python3
"""One lock call that times out during a recall stops local locking on the file for 20 s.

The idle holder is paused for 0.2 s. The visitor's call times out, and the visitor exits. With
--control the visitor's timeout outlasts the pause.
"""

import time

import harness

MAX_SECONDS = 6
MEASUREMENT_SOURCE = """
def measure_redelegation():
    start_time = time.monotonic()
    start_count = client.get_statistics().server_lock_count
    while not file.is_delegated and time.monotonic() - start_time < 40:
        file.lock(0, 4096).release()
        time.sleep(0.005)
    return time.monotonic() - start_time, client.get_statistics().server_lock_count - start_count
"""


def check_redelegation(environment, is_control):
    environment.start_server()
    holder = environment.start_client("holder")
    visitor = environment.start_client("visitor")
    holder.run_source(MEASUREMENT_SOURCE)
    holder.run_source("file = client.open('ledger', 'c+')")
    visitor.run_source("file = client.open('ledger')")
    holder.pause_process()
    visitor.send_source(f"file.lock(8192, 4096, timeout={5 if is_control else 0.05}).release()")
    time.sleep(0.2)
    holder.resume_process()
    print(f"the visitor's lock: {visitor.receive_reply()['error'] or 'granted'}")
    visitor.run_source("client.close()")
    harness.wait_until(lambda: not holder.run_source("file.is_delegated"), 5, "the handoff")
    seconds, server_lock_count = holder.run_source("measure_redelegation()", timeout=60)
    return (
        seconds < MAX_SECONDS,
        "the only user gets the file again 1 to 3 s after the visitor has left",
        f"after {seconds:.1f} s, with {server_lock_count} locks taken at the server meanwhile",
    )


harness.run_scenario(check_redelegation)
