#!/usr/bin/env python3
"""A client loses its locks when the server refuses a downgrade with NFS4ERR_NOSPC.

The server refuses it at REFUSAL_COUNT locks. The client must retry until there is room.
A proxy hides the limit, which the client would otherwise enforce itself.
With --control the client stays below the refusal.
"""

import harness

LOCK_LIMIT = 1237
REFUSAL_COUNT = 4 * LOCK_LIMIT
SOURCE = """
from rangefs._native import library

SHARED, EXCLUSIVE = 1, 2

def lock_range(file, offset, length, lock_type):
    return library.rangefs_lock(file._handle, 1, offset, length, lock_type, 100 * 10**9)
"""


def check_retry(environment, is_control):
    environment.start_server("--max-locks-per-client", LOCK_LIMIT)
    holder = environment.start_client("holder", harness.LimitHidingProxy(LOCK_LIMIT).address)
    holder.run_source(SOURCE)
    holder.run_source("files = [client.open(name, 'c+', delegation=False) for name in 'abcde']")
    holder.run_source("for file in files: assert lock_range(file, 0, 65536, EXCLUSIVE) == 0")
    # Each downgrade splits a lock into three.
    holder.run_source(
        f"for index in range({REFUSAL_COUNT // 2 - (100 if is_control else 2)}):"
        " assert lock_range(files[index % 4], index * 2 + 1, 1, SHARED) == 0",
        timeout=100,
    )
    holder.run_source(
        "statuses = []; thread = threading.Thread("
        "target=lambda: statuses.append(lock_range(files[4], 1, 1, SHARED)))"
    )
    holder.run_source(f"thread.start(); thread.join({20 if is_control else 1})")
    has_waited = holder.run_source("thread.is_alive()")
    holder.run_source("files[0].close(); thread.join()")
    lost_count = holder.run_source("client.get_statistics().lost_lock_count")
    actual = (has_waited, holder.run_source("statuses"), lost_count)
    expected = (not is_control, [0], 0)
    return actual == expected, f"(has_waited, statuses, lost_count) = {expected}", actual


harness.run_scenario(check_retry)
