#!/usr/bin/env python3
"""A write through one mount lands after the loss of its lock, which was taken on another.

A job locks a guard file on one mount, which is then stopped for a lease. The next holder writes the
ledger, and the job overwrites it through a second mount. With --control the job uses one mount.
"""

import fcntl
import os
import signal

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    hold_lock,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)


def write_after_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        locks, files, other = map(deployment.start_mount, ("locks", "files", "other"))
        job = Worker(deployment)
        job.check_code(f"guard = os.open({locks / 'guard'!r}, os.O_RDWR | os.O_CREAT)")
        job.check_code(f"set_lock(guard, {fcntl.F_WRLCK})")
        locks.process.send_signal(signal.SIGSTOP)
        with hold_lock(os.open(other / "guard", os.O_RDWR)):
            locks.process.send_signal(signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 60, "reads fail")
            write_file(other / "ledger", b"next holder")
            path = (locks if IS_CONTROL else files) / "ledger"
            job.run_code(f"write_file({path!r}, b'former holder')")
            return b"next holder", read_file(other / "ledger")


run_scenario(write_after_loss)
