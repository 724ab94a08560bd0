#!/usr/bin/env python3
"""A handoff loses its locks if the server has no room for their owners for 25 s.

Five million owners of one host fill that room. Here a proxy hides the limit instead: a program
has 300 local locks in each of two files, and the server takes 412. A clerk recalls both, and asks
for a locked record. After 30 s the program closes the first file, so that the second fits.
With --control the limit is ten times as high.
"""

import time

import harness

LOCK_COUNT = 300


def check_locks(environment, is_control):
    limit = 1030 if is_control else 103
    environment.start_server("--max-stateids-per-client", limit)
    holder = environment.start_client("holder", harness.LimitHidingProxy(limit).address)
    holder.run_source("files = [client.open(name, 'c+') for name in 'ab']")
    holder.run_source(
        f"locks = [[file.lock(n * 4096, 4096) for n in range({LOCK_COUNT})] for file in files]"
    )
    clerk = environment.start_client("clerk")
    clerk.run_source("client.open('a', 'r+').lock(1 << 30, 4096, timeout=20).release()")
    clerk.send_source("client.open('b', 'r+').lock(0, 4096, timeout=30)")
    time.sleep(30)
    holder.try_command("files[0].close()")
    first_status = clerk.read_reply(60)[0]
    clerk.run_source("client.open('b', 'r+').lock(1 << 30, 4096, timeout=20).release()")
    error = holder.try_command("locks[1][0].write_and_release(b'posted')")["error"]
    lost_count = holder.run_source("client.get_statistics().lost_lock_count")
    return (
        first_status != "ok" and not error and lost_count == 0,
        "the holder keeps its locks, and the handoff ends once there is room",
        f"the clerk's lock gave {first_status}, the holder's write {error!r}; {lost_count=}",
    )


harness.run_scenario(check_locks)
