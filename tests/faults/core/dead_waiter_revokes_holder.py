#!/usr/bin/env python3
"""The lock request of a program that has been killed revokes a silent holder later.

The waiter is killed long before the paused holder's lease ends, and no other client requests the
lock afterwards. With --control the waiter's request times out before it is killed.
"""

import time

import harness

LEASE_SECONDS = 90  # The default.
WAIT_START_SECONDS = 60


def check_retention(environment, is_control):
    environment.start_server()
    holder = environment.start_client("holder")
    waiter = environment.start_client("waiter")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.run_source("client.prepare_for_suspend()")
    holder.pause_process()
    time.sleep(WAIT_START_SECONDS)
    waiter.run_source("file = client.open('ledger')")
    waiter.send_source(f"file.lock(0, 4096, timeout={1 if is_control else None})")
    time.sleep(2)
    waiter.process.terminate()
    waiter.process.wait()
    time.sleep(LEASE_SECONDS - WAIT_START_SECONDS + 2)
    holder.resume_process()
    write = holder.try_command("file.write(0, b'data')")
    return (
        write["error"] is None,
        "the holder keeps its lock, because nobody needed it when its lease ended",
        f"the holder's write: {write['error'] or 'succeeded'}",
    )


harness.run_scenario(check_retention)
