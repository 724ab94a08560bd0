#!/usr/bin/env python3
"""A client at max_locks_per_client loses all its locks when it downgrades one.

Several threads wait for locks of another client, and reach the limit when they are granted. With
--control the client stays below the limit.
"""

import time

import harness

LOCK_LIMIT = 1000
SOURCE = """
from rangefs._native import library

def lock_record(file, owner, index, lock_type=2):
    return library.rangefs_lock(file._handle, owner, index * 8192, 4096, lock_type, 20 * 10**9)
"""


def check_retention(environment, is_control):
    environment.start_server("--max-locks-per-client", LOCK_LIMIT)
    other = environment.start_client("other")
    holder = environment.start_client("holder")
    for agent in (other, holder):
        agent.run_source(SOURCE)
        agent.run_source(
            "first, second = (client.open(name, 'c+', delegation=False) for name in 'ab')"
        )
    other.run_source("lock = second.lock(5000 * 8192)")
    holder.run_source("assert lock_record(first, 1, 0) == 0")
    lock_count = LOCK_LIMIT - (100 if is_control else 20)
    holder.run_source(
        f"for index in range({lock_count}): assert lock_record(second, 1, index) == 0"
    )
    holder.run_source(
        "threads = [threading.Thread(target=lock_record, args=(second, 10 + index, 5000 + index))"
        " for index in range(24)]"
    )
    holder.run_source("for thread in threads: thread.start()")
    time.sleep(0.5)
    other.run_source("lock.release()")
    holder.run_source("for thread in threads: thread.join()")
    status = holder.run_source("lock_record(first, 1, 0, lock_type=1)")
    lost_count = holder.run_source("client.get_statistics().lost_lock_count")
    return (
        lost_count == 0,
        "the downgrade succeeds or fails with ENOSPC, and no lock is lost",
        f"rangefs_status={status}; lost locks: {lost_count}",
    )


harness.run_scenario(check_retention)
