#!/usr/bin/env python3
"""A daemon that a lock holder started overwrites the next holder's data after the lock is lost.

The daemon's parent has exited, and it has closed the locked descriptor. With --control it keeps it.
With --earlier it detaches before that descriptor is opened. With --pid only the holder is revoked.
"""

import fcntl
import os
import socket
import sys
import time

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, wait_until, write_file

DAEMON_SOURCE = """
if os.fork() == 0:
    try:
        if os.fork() == 0:
            os.setsid()
            if guard and not keeps_descriptor:
                os.close(guard)
            os.write(channel, b"r")
            os.read(channel, 1)
            get_outcome(lambda: write_file(ledger_path, b"revoked"))
            os.write(channel, b"d")
    finally:
        os._exit(0)
os.wait()
"""


def write_after_revocation():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        channel, daemon_channel = socket.socketpair()
        locker = Worker(deployment, pass_fds=[daemon_channel.fileno()])
        locker.check_code(
            f"channel = {daemon_channel.fileno()}; ledger_path = {first / 'ledger'!r};"
            f"keeps_descriptor = {IS_CONTROL}; guard = None"
        )
        is_earlier = "--earlier" in sys.argv and not IS_CONTROL
        if is_earlier:
            locker.check_code(DAEMON_SOURCE)
            time.sleep(0.05)  # /proc rounds start times to 10 ms.
        locker.check_code(
            f"guard = os.open({first / 'guard'!r}, os.O_RDWR | os.O_CREAT);"
            "fcntl.flock(guard, fcntl.LOCK_EX)"
        )
        if not is_earlier:
            locker.check_code(DAEMON_SOURCE)
        channel.recv(1)
        options = ["--pid", str(locker.process.pid)] if "--pid" in sys.argv else []
        client_id = deployment.find_client_id(first)
        deployment.run_admin("revoke", client_id, *options).check_returncode()
        wait_until(lambda: locker.run_code("os.pwrite(guard, b'x', 0)") == "EIO", 60, "the fence")
        fcntl.flock(os.open(second / "guard", os.O_RDWR), fcntl.LOCK_EX)
        write_file(second / "ledger", b"current")
        channel.send(b"w")
        channel.recv(1)
        return b"current", read_file(second / "ledger")


run_scenario(write_after_revocation)
