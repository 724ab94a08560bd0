#!/usr/bin/env python3
"""A job whose lock ended with a killed mount overwrites the next holder's data.

`serve --mount` restarts the killed mount, and the job, which runs under flock(1), writes through
the new one. With --control the mount is stopped for a lease instead of killed. With --unmounted the
killed mount is detached before the new one starts. With --terminated it gets SIGTERM. With
--read-only the mountpoint is on a read-only file system.
"""

import fcntl
import os
import signal
import subprocess
import sys

from harness import (
    IS_CONTROL,
    Deployment,
    Mount,
    get_outcome,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)

JOB = 'echo started; read line; echo revoked >"$1"; echo finished'


def write_through_new_mount():
    deployment = Deployment("--lease-seconds", "5")
    local = Mount(os.path.join(deployment.directory, "local"), None, None)
    os.mkdir(local.path)
    if "--read-only" in sys.argv:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", local.path], check=True)
    deployment.mounts.append(local)
    deployment.server_options += ["--mount", local.path]
    with deployment:
        second = deployment.start_mount("second")
        write_file(second / "guard", b"")
        wait_until(lambda: os.path.exists(local / "guard"), 20, "the server's mount exists")
        job = deployment.start_process(
            ["flock", local / "guard", "bash", "-c", JOB, "bash", local / "ledger"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        assert job.stdout.readline() == b"started\n"
        mount_id = int(read_file(os.path.join(deployment.data_directory, "mount.lock")).split()[0])
        if "--unmounted" in sys.argv and not IS_CONTROL:
            subprocess.run(["umount", "--lazy", local.path], check=True)
        fatal_signal = signal.SIGTERM if "--terminated" in sys.argv else signal.SIGKILL
        os.kill(mount_id, signal.SIGSTOP if IS_CONTROL else fatal_signal)
        fcntl.flock(os.open(second / "guard", os.O_RDWR), fcntl.LOCK_EX)
        write_file(second / "ledger", b"current\n")
        if IS_CONTROL:
            os.kill(mount_id, signal.SIGCONT)
        wait_until(
            lambda: "ledger" in get_outcome(lambda: os.listdir(local.path)), 20, "the mount answers"
        )
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"finished\n"
        job.wait(60)
        write_file(local / "report", b"the fence has ended with the job")
        return b"current\n", read_file(second / "ledger")


run_scenario(write_through_new_mount)
