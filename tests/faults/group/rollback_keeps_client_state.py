#!/usr/bin/env python3
"""A client keeps its lock and its cache although its server's store has been rolled back.

The image is from the epoch before the client's last write. --control restarts without it.
"""

import contextlib

from group_harness import IS_CONTROL, poll_until, rangefs, run_scenario


def run_test(group):
    group.serve_options = ["--lease-seconds=20"]
    group.start_members("a", is_single_server=True)
    client = group.connect_client("a", connect_timeout=30)
    ledger = client.open("ledger", "c+")
    ledger.write(0, b"old")
    ledger.lock(0, 4096)
    group.kill_processes("a")
    group.copy_data("a", "image")
    group.start_members("a", is_single_server=True)
    ledger.write(0, b"new")
    group.kill_processes("a")
    if not IS_CONTROL:
        group.copy_data("image", "a")
    group.start_members("a", is_single_server=True)
    client.get_attributes("ledger")
    is_lost = poll_until(lambda: ledger.is_lost, 0 if IS_CONTROL else 5)
    if is_lost:
        with contextlib.suppress(rangefs.LockLostError):
            ledger.close()
    data = client.open("ledger", "r").read(0, 3)
    expected = (False, b"new") if IS_CONTROL else (True, b"old")
    return (is_lost, data) == expected, f"(is_lost, data)={expected}", str((is_lost, data))


run_scenario(run_test)
