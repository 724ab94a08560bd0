#!/usr/bin/env python3
"""Client.close returns, but keeps a lock while a write that it guards may still land.

The lock is in group east. The write is in the socket of group west's primary, which is stopped.
With --control there is no write, so the lock is released.
"""

import signal
import subprocess
import time
from pathlib import Path

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario, wait_until

WRITE_SIZE = 16384


def pause_member(member):
    member.process.send_signal(signal.SIGSTOP)
    tasks = Path(f"/proc/{member.process.pid}/task")
    wait_until(lambda: all("T (stopped)" in path.read_text() for path in tasks.glob("*/status")))


def has_unread_write():
    sockets = subprocess.check_output(
        ["ss", "-Htn", "state", "connected", "sport", "=", ":2049"], text=True
    )
    return any(int(line.split()[1]) >= WRITE_SIZE for line in sockets.splitlines())


def check_lock_outlasts_write(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    east_file = client.open("/east/ledger.lock", "x+")
    west_file = client.open("/west/ledger", "x+")
    east_file.lock()
    if not IS_CONTROL:
        for member in cluster.groups["west"].members:
            pause_member(member)
        BackgroundCall(lambda: west_file.write(0, bytes(WRITE_SIZE)))
        # If the client has dropped the silent connection already, the write waits in its queue.
        deadline = time.monotonic() + 10
        wait_until(lambda: has_unread_write() or time.monotonic() > deadline)
    close_call = BackgroundCall(client.close)
    close_call.wait_for_result(30)
    outcome = cluster.start_agent("other").try_source(
        "rangefs.Client(addresses).open('/east/ledger.lock', timeout=3).lock(timeout=3)"
        " and 'granted'"
    )
    return (
        close_call.is_finished() and ("granted" if IS_CONTROL else "WaitTimeoutError") in outcome,
        "close returns, and the lock stays only if the write is pending",
        f"has_close_returned={close_call.is_finished()}; another client's lock: {outcome}",
    )


run_scenario(check_lock_outlasts_write, ["main", "east", "west"])
