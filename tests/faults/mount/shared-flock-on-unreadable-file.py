#!/usr/bin/env python3
"""LOCK_SH must work on a write-only descriptor of an unreadable file.

With --control the file is readable.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file


def lock_unreadable_file():
    with Deployment() as deployment:
        path = deployment.start_mount("first") / "log"
        write_file(path, b"")
        os.chmod(path, 0o666 if IS_CONTROL else 0o622)
        job = Worker(deployment)
        job.check_code(f"os.setgid(1000); os.setuid(1000); log = os.open({path!r}, os.O_WRONLY)")
        return "success", job.run_code("fcntl.flock(log, fcntl.LOCK_SH)")


run_scenario(lock_unreadable_file)
