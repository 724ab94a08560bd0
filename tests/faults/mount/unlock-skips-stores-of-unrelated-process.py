#!/usr/bin/env python3
"""An unlock does not write back what an unrelated process stored into a mapping under the lock.

With --control that process calls msync.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file


def read_after_unlock():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"old".ljust(4096))
        write_file(first / "guard", b"")
        locker, writer = Worker(deployment), Worker(deployment)
        locker.check_code(f"guard = os.open({first / 'guard'!r}, os.O_RDWR)")
        locker.check_code("set_lock(guard, fcntl.F_WRLCK)")
        writer.check_code(f"mapping = mmap.mmap(os.open({first / 'ledger'!r}, os.O_RDWR), 4096)")
        writer.check_code("mapping[:3] = b'new'")
        if IS_CONTROL:
            writer.check_code("mapping.flush()")
        locker.check_code("set_lock(guard, fcntl.F_UNLCK)")
        with open(second / "guard", "r+") as guard, hold_lock(guard):
            return b"new", os.pread(os.open(second / "ledger", os.O_RDONLY), 3, 0)


run_scenario(read_after_unlock)
