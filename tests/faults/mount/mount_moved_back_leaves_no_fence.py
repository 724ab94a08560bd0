#!/usr/bin/env python3
"""A new mount is not fenced, although a job holds a lock that it took at that path.

The first mount is moved to a path, where a job takes a lock, and back to where it was started. A
new mount starts at the job's path, and the first mount is killed. Another client gets the lock and
writes, and the job, whose lock's descriptor is still open, overwrites that through the new mount.
With --control the first mount is moved to a third path instead of back.
"""

import os
import subprocess
import time

from harness import IS_CONTROL, Deployment, Worker, hold_lock, read_file, run_scenario, write_file


def write_through_successor():
    with Deployment("--lease-seconds", "3") as deployment:
        first, other = deployment.start_mount("first"), deployment.start_mount("other")
        job_path, final_path = deployment.get_path("ledgers"), first.path
        os.mkdir(job_path)
        if IS_CONTROL:
            final_path = deployment.get_path("moved")
            os.mkdir(final_path)
            deployment.mountpoints.append(final_path)
        subprocess.run(["mount", "--move", first.path, job_path], check=True)
        time.sleep(1)  # The mount reads the mount table asynchronously.
        job = Worker(deployment)
        job.check_code(f"guard = os.open('{job_path}/guard', os.O_RDWR | os.O_CREAT)")
        job.check_code("set_lock(guard, fcntl.F_WRLCK)")
        subprocess.run(["mount", "--move", job_path, final_path], check=True)
        second = deployment.start_mount("ledgers")
        first.process.kill()
        with open(other / "guard", "r+") as guard, hold_lock(guard):
            write_file(other / "ledger", b"next holder")
            outcome = job.run_code(f"write_file({second / 'ledger'!r}, b'former holder')")
            print("the former holder's write:", outcome)
            return b"next holder", read_file(other / "ledger")


run_scenario(write_through_successor)
