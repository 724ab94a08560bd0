#!/usr/bin/env python3
"""After 1,024 failed starts of a single server, its clients lose their locks.

Another program has the listening port, so each start exits after it has opened the store. The
installed service repeats that every second. --control makes 20 failed starts.
"""

import contextlib
import os
import select
import socket

from group_harness import (
    IS_CONTROL,
    HarnessError,
    call_with_timeout,
    get_address,
    run_scenario,
    wait_until,
)

FAILED_START_COUNT = 20 if IS_CONTROL else 1030


def start_server(group):
    group.start_members("a", is_single_server=True)
    wait_until(lambda: group.run_command("a", "admin", "clients").returncode == 0, "the server")


def wait_for_exit(process, timeout):
    """`Popen.wait` with a timeout polls, which adds up to 50 ms to each start."""
    descriptor = os.pidfd_open(process.pid)
    select.select([descriptor], [], [], timeout)
    os.close(descriptor)
    return process.poll()


def run_test(group):
    # The starts need a minute of one core, which an equal share beside other tests may not give.
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    start_server(group)
    ledger = group.connect_client("a").open("ledger", "c+")
    lock = ledger.lock(0, 4096)
    ledger.write(0, b"first")
    group.stop_members("a")
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((get_address("a"), 2049))
        listener.listen()
        for _ in range(FAILED_START_COUNT):
            group.start_members("a", is_single_server=True)
            if wait_for_exit(group.processes.pop("a"), 30) != 1:
                raise HarnessError("the server did not exit with status 1")
    start_server(group)
    result = call_with_timeout(lambda: ledger.write(0, b"later"), 60)
    if result is None:
        lock.release()
    return (
        result is None,
        f"the holder's write succeeds after {FAILED_START_COUNT} failed starts",
        f"result={result!r}, is_lost={ledger.is_lost}",
    )


run_scenario(run_test, 380)
