#!/usr/bin/env python3
"""A path call of a process that `admin revoke --pid` has revoked must not affect other processes.

Linux 6.12 drops a directory entry whose revalidation fails with EIO, and detaches the mounts on it.
With --control the revoked process makes no call.
"""

import os
import subprocess

from harness import (IS_CONTROL, PROGRAM, Deployment, Worker, is_mounted, run_scenario, wait_until)


def is_fenced(mount):
    command = [PROGRAM, "fence-status", mount.path]
    return subprocess.run(command, capture_output=True).returncode == 1


def look_up_after_revocation():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        os.makedirs(mount / "2027/scratch")
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount / "2027/scratch"], check=True)
        job, bystander = Worker(deployment), Worker(deployment)
        bystander.check_code(f"os.chdir({mount / '2027'!r})")
        job.check_code(f"guard = open({mount / 'guard'!r}, 'w'); set_lock(guard, fcntl.F_WRLCK)")
        client_id = deployment.find_client_id(mount)
        result = deployment.run_admin("revoke", client_id, "--pid", str(job.process.pid))
        assert result.returncode == 0, result
        wait_until(lambda: is_fenced(mount), 20, "the mount is fenced")
        if not IS_CONTROL:
            os.stat(mount / "2027")
            print("the revoked call:", job.run_code(f"os.stat({mount / '2027/ledger'!r})"))
        job.process.kill()
        job.process.wait(10)
        actual = bystander.run_code("os.getcwd()"), is_mounted(mount / "2027/scratch")
        return (mount / "2027", True), actual


run_scenario(look_up_after_revocation)
