#!/usr/bin/env python3
"""A mount in a container is not fenced, although a job holds a lock through the detached bind path.

A job on the host takes a lock through a bind mount, which `umount -l` removes. A new mount at that
path starts in a PID namespace with its own /proc, so it sees no user of the first mount. The first
mount is then killed. Another client gets the lock and writes, and the job, whose lock's descriptor
is still open, overwrites that through the new mount.

With --same-container the first mount runs in that PID namespace too.
With --control the new mount sees the host's /proc.
"""

import os
import signal
import subprocess
import sys
import time

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    Worker,
    hold_lock,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)

PROC_SCRIPT = 'mount --make-private /proc && mount -t proc proc /proc && exec "$@"'
CONTAINER_PREFIX = (*UNTRACEABLE_PREFIX, "--mount", "--propagation", "unchanged")
CONTAINER_PREFIX += ("sh", "-c", PROC_SCRIPT, "sh")


def find_child_id(process):
    return int(read_file(f"/proc/{process.pid}/task/{process.pid}/children") or 0)


def has_started_container(process):
    child_id = find_child_id(process)
    return child_id != 0 and read_file(f"/proc/{child_id}/comm") == b"sleep\n"


def write_through_successor():
    with Deployment("--lease-seconds", "3") as deployment:
        shared_directory = deployment.create_tmpfs("shared", "rw")
        subprocess.run(["mount", "--make-shared", shared_directory], check=True)
        has_one_container = "--same-container" in sys.argv and not IS_CONTROL
        prefix = ()
        if has_one_container:
            container = deployment.start_process([*CONTAINER_PREFIX, "sleep", "infinity"])
            wait_until(lambda: has_started_container(container), 30, "the container runs")
            prefix = ("nsenter", "--pid", "--mount", "--target", str(find_child_id(container)))
        first = deployment.start_mount("shared/first", prefix=prefix)
        other = deployment.start_mount("other")
        bind_path = deployment.get_path("shared/ledgers")
        os.mkdir(bind_path)
        subprocess.run(["mount", "--bind", first.path, bind_path], check=True)
        time.sleep(1)  # The mount reads the mount table asynchronously.
        job = Worker(deployment)
        job.check_code(f"guard = os.open('{bind_path}/guard', os.O_RDWR | os.O_CREAT)")
        job.check_code("set_lock(guard, fcntl.F_WRLCK)")
        subprocess.run(["umount", "-l", bind_path], check=True)
        prefix = prefix or (UNTRACEABLE_PREFIX if IS_CONTROL else CONTAINER_PREFIX)
        second = deployment.start_mount("shared/ledgers", prefix=prefix)
        first_id = find_child_id(first.process) if has_one_container else first.process.pid
        os.kill(first_id, signal.SIGKILL)
        with open(other / "guard", "r+") as guard, hold_lock(guard):
            write_file(other / "ledger", b"next holder")
            outcome = job.run_code(f"write_file({second / 'ledger'!r}, b'former holder')")
            print("the former holder's write:", outcome)
            return b"next holder", read_file(other / "ledger")


run_scenario(write_through_successor)
