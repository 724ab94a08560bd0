#!/usr/bin/env python3
"""A process that held no lock changes the next holder's file through a fenced descriptor.

With --control it calls ftruncate instead of fchmod.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, get_outcome, hold_lock, run_scenario, wait_until


def format_status(descriptor):
    status = os.fstat(descriptor)
    return f"mode={status.st_mode & 0o777:o} size={status.st_size}"


def change_after_revocation():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        fenced = os.open(first / "ledger", os.O_RDWR | os.O_CREAT | os.O_SYNC, 0o644)
        locker = Worker(deployment)
        locker.check_code(f"set_lock(os.open({first / 'ledger'!r}, os.O_RDWR), fcntl.F_WRLCK)")
        deployment.run_admin("revoke", deployment.find_client_id(first)).check_returncode()
        wait_until(lambda: get_outcome(lambda: os.pwrite(fenced, b"x", 0)) == "EIO", 60, "EIO")
        holder = os.open(second / "ledger", os.O_RDWR | os.O_SYNC)
        with hold_lock(holder):
            os.write(holder, b"record")
            expected = format_status(holder)
            change_file = os.ftruncate if IS_CONTROL else os.fchmod
            print(get_outcome(lambda: change_file(fenced, 0)) or "success")
            return expected, format_status(holder)


run_scenario(change_after_revocation)
