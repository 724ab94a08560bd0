#!/usr/bin/env python3
"""Client.close does not return while one group is down and another one answers.

The program has a lock in group east, and a second thread waits in a write to group west, which is
down. With --control the program has the file in east open without a lock.
"""

import sys
import time

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario

TIMEOUT_SECONDS = 100 if "--long" in sys.argv else 30


def check_shutdown(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    east_file = client.open("/east/ledger", "x+")
    west_file = client.open("/west/ledger", "x+")
    locks = [west_file.lock(0, 4096)]
    if not IS_CONTROL:
        locks.append(east_file.lock(0, 4096))
    cluster.groups["west"].stop_members()
    write_call = BackgroundCall(lambda: west_file.write(0, b"record"))
    time.sleep(1)
    close_call = BackgroundCall(client.close)
    close_call.wait_for_result(TIMEOUT_SECONDS)
    write_call.wait_for_result(1)
    other = cluster.start_agent("other")
    print(
        "another client's lock in east:",
        other.try_source(
            "rangefs.Client(addresses).open('/east/ledger', timeout=3).lock(0, 4096, timeout=3) and"
            " 'granted'"
        ),
    )
    close_text = (
        f"returned after {close_call.duration_seconds:.1f} s"
        if close_call.is_finished()
        else f"has not returned after {TIMEOUT_SECONDS} s"
    )
    return (
        close_call.is_finished() and write_call.is_finished(),
        "close returns after about 2 s; the write fails with ClientClosedError",
        f"close {close_text}; write: {write_call.result!r}",
    )


run_scenario(check_shutdown, ["main", "east", "west"])
