#!/usr/bin/env python3
"""A process is not fenced if it closed a duplicate descriptor while it waited for its lock.

One thread waits in F_SETLKW. Another closes a Python mmap object, which has its own duplicate of
the descriptor. With --control it closes that object before the wait.
"""

import fcntl
import os

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    read_file,
    run_scenario,
    set_lock,
    wait_until,
    write_file,
)


def write_after_revocation():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        locker = Worker(deployment)
        write_file(second / "guard", b"x")
        guard = os.open(second / "guard", os.O_RDWR)
        set_lock(guard, fcntl.F_WRLCK)
        locker.check_code(
            f"import threading; guard = os.open({first / 'guard'!r}, os.O_RDWR);"
            "mapping = mmap.mmap(guard, 1, access=mmap.ACCESS_COPY);"
            "waiter = threading.Thread(target=set_lock, args=(guard, fcntl.F_WRLCK))"
        )
        if IS_CONTROL:
            locker.check_code("mapping.close()")
        locker.check_code("waiter.start()")
        wait_until(lambda: "guard" in deployment.run_admin("waits").stdout, 20, "the lock waits")
        locker.check_code("mapping.close()")
        set_lock(guard, fcntl.F_UNLCK)
        locker.check_code("waiter.join()")

        deployment.run_admin("revoke", deployment.find_client_id(first)).check_returncode()
        wait_until(lambda: locker.run_code("os.pwrite(guard, b'x', 0)") == "EIO", 20, "the loss")
        set_lock(guard, fcntl.F_WRLCK)
        write_file(second / "ledger", b"current")
        locker.run_code(f"write_file({first / 'ledger'!r}, b'revoked')")
        return b"current", read_file(second / "ledger")


run_scenario(write_after_revocation)
