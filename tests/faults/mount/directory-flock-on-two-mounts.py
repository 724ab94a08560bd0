#!/usr/bin/env python3
"""An exclusive flock on a directory must exclude another mount. With --control it is on a file."""

import fcntl
import os

from harness import IS_CONTROL, Deployment, get_outcome, run_scenario, write_file


def lock_on_both_mounts():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        os.mkdir(first / "directory")
        write_file(first / "file", b"")

        def acquire_lock(mount):
            descriptor = os.open(mount / ("file" if IS_CONTROL else "directory"), os.O_RDONLY)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)

        acquire_lock(first)
        return "EAGAIN", get_outcome(lambda: acquire_lock(second)) or "success"


run_scenario(lock_on_both_mounts)
