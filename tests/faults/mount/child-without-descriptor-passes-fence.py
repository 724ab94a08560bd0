#!/usr/bin/env python3
"""A command of a shell that has lost its `flock 9` must not write over the next holder.

The command does not inherit descriptor 9, as under sudo or Python's subprocess. With --control it
does. After the shell has closed the descriptor, its commands can write again.
"""

import fcntl
import os
import signal
import subprocess

from harness import (
    IS_CONTROL,
    Deployment,
    get_outcome,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)

SCRIPT = f"""
exec 9>"$0/job.lock"; flock 9; echo locked; read line
cp "$1" "$0/ledger" {"" if IS_CONTROL else "9>&-"}
exec 9>&-
cp "$1" "$0/report"
"""


def write_after_lock_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        source_path = os.path.join(deployment.directory, "source")
        write_file(source_path, b"revoked")
        probe = os.open(first / "probe", os.O_RDWR | os.O_CREAT)
        job = deployment.start_process(
            ["bash", "-c", SCRIPT, first.path, source_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert job.stdout.readline() == b"locked\n"
        first.process.send_signal(signal.SIGSTOP)
        fcntl.flock(os.open(second / "job.lock", os.O_RDWR), fcntl.LOCK_EX)
        write_file(second / "ledger", b"current")
        first.process.send_signal(signal.SIGCONT)
        wait_until(
            lambda: get_outcome(lambda: os.pread(probe, 1, 0)) == "EIO", 20, "the mount is fenced"
        )
        job.communicate(b"\n", timeout=20)
        return [b"current", b"revoked"], [
            get_outcome(lambda: read_file(second / name)) for name in ("ledger", "report")
        ]


run_scenario(write_after_lock_loss)
