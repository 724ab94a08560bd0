#!/usr/bin/env python3
"""A process that shares a descriptor with a lost lock must be fenced, also if it has another one.

A launcher takes a flock on the ledger, forks the job and exits. The job keeps that descriptor, and
also opens the ledger for reading. After the lock has passed on, the job rewrites the ledger by
name. With --control the job has only the inherited descriptor.
"""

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


def rewrite_after_lock_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        path = first / "ledger"
        write_file(path, b"initial")
        job = Worker(deployment)
        job.check_code(
            f"guard = os.open({path!r}, os.O_RDWR); fcntl.flock(guard, fcntl.LOCK_EX)\n"
            "if os.fork(): os._exit(0)"
        )
        job.process.wait(10)
        if not IS_CONTROL:
            job.check_code(f"ledger = os.open({path!r}, os.O_RDONLY)")
        first.process.send_signal(signal.SIGSTOP)
        ledger = os.open(second / "ledger", os.O_RDWR | os.O_SYNC)
        with hold_lock(ledger):
            os.write(ledger, b"current")
            first.process.send_signal(signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 10, "the loss")
            outcome = job.run_code(f"write_file({path!r}, b'revoked')")
            return ("EIO", b"current"), (outcome, read_file(second / "ledger"))


run_scenario(rewrite_after_lock_loss)
