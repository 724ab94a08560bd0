#!/usr/bin/env python3
"""A restart with a lower `max_stateids_per_client` refuses a reclaim, so a client loses its locks.

A program has 500 locks at the server, and the new limit leaves room for 400. With --control the
restart keeps the limit.
"""

import harness

LOCK_COUNT = 500


def check_locks(environment, is_control):
    environment.start_server("--max-stateids-per-client", 1000)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+', delegation=False)")
    holder.run_source(f"locks = [file.lock(n * 4096, 4096) for n in range({LOCK_COUNT})]")
    environment.stop_server()
    environment.start_server("--max-stateids-per-client", 1000 if is_control else 100)
    error = holder.try_command("locks[-1].write_and_release(b'posted')")["error"]
    lost_count = holder.run_source("client.get_statistics().lost_lock_count")
    return (
        not error and lost_count == 0,
        "the holder keeps its locks",
        f"its write gave {error=}, and {lost_count=}",
    )


harness.run_scenario(check_locks)
