#!/usr/bin/env python3
"""`mount --daemon` must not keep its caller's descriptors, and so their locks.

With --control it inherits none.
"""

import fcntl
import os
import subprocess

from harness import IS_CONTROL, PROGRAM, Deployment, Mount, Worker, get_outcome, run_scenario


def lock_after_mount():
    with Deployment() as deployment:
        lock_path, mount_path = (f"{deployment.directory}/{name}" for name in ("lock", "mount"))
        os.mkdir(mount_path)
        deployment.mounts.append(Mount(mount_path, None, deployment.port))
        with open(lock_path, "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            subprocess.run(
                [PROGRAM, "mount", "--daemon", f"127.0.0.1:{deployment.port}", mount_path],
                pass_fds=[] if IS_CONTROL else [file.fileno()],
                check=True,
            )
        # The mount's watchdog closes its copy concurrently.
        code = f"fcntl.flock(open({lock_path!r}), fcntl.LOCK_EX)"
        outcome = Worker(deployment).run_code(code)
        return ("success", []), (outcome, get_outcome(lambda: os.listdir(mount_path)))


run_scenario(lock_after_mount)
