#!/usr/bin/env python3
"""LOCK_SH must work on a write-only descriptor of an unreadable file.

The lock must admit another mount's LOCK_SH and exclude its LOCK_EX, also after a server restart.
With --delegated the mount has a delegation from another user's open, and grants the lock itself.
With --control the file is readable.
"""

import fcntl
import os
import sys

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario, write_file


def lock_unreadable_file():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        path = first / "log"
        write_file(path, b"")
        os.chmod(path, 0o666 if IS_CONTROL else 0o622)
        if "--delegated" in sys.argv:
            os.open(path, os.O_WRONLY)
        job = Worker(deployment)
        job.check_code(f"os.setgid(1000); os.setuid(1000); log = os.open({path!r}, os.O_WRONLY)")
        outcomes = [job.run_code("fcntl.flock(log, fcntl.LOCK_SH)")]
        other = os.open(second / "log", os.O_RDWR)

        def try_flock(operation):
            return get_outcome(lambda: fcntl.flock(other, operation | fcntl.LOCK_NB)) or "success"

        outcomes.append(try_flock(fcntl.LOCK_EX))
        deployment.kill_server()
        deployment.start_server()
        fcntl.flock(other, fcntl.LOCK_SH)
        outcomes += [try_flock(fcntl.LOCK_EX), job.run_code("os.write(log, b'x')")]
        return ["success", "EAGAIN", "EAGAIN", "1"], outcomes


run_scenario(lock_unreadable_file)
