#!/usr/bin/env python3
"""A job that shares a lost flock is not fenced if it has also opened the locked file itself.

A script locks the ledger, starts the job in the background and exits. The job keeps the locked
descriptor. With --control the job does not open the ledger before the loss.
"""

import fcntl
import os
import subprocess

from harness import IS_CONTROL, Deployment, read_file, run_scenario, write_file

SCRIPT = """
exec 7<&0 9>>"$1"
flock 9
(
    read line <&7
    exec 8<"$2"
    echo started
    read line <&7
    echo revoked >"$1"
    echo finished
) &
"""


def write_after_revocation():
    with Deployment("--lease-seconds", "5") as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"initial\n")
        input_path = os.devnull if IS_CONTROL else first / "ledger"
        script = deployment.start_process(
            ["bash", "-c", SCRIPT, "bash", first / "ledger", input_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        assert script.wait(20) == 0
        script.stdin.write(b"\n")
        assert script.stdout.readline() == b"started\n"
        deployment.run_admin("revoke", deployment.find_client_id(first)).check_returncode()
        fcntl.flock(os.open(second / "ledger", os.O_RDWR), fcntl.LOCK_EX)
        write_file(second / "ledger", b"current\n")
        os.listdir(first.path)
        script.stdin.write(b"\n")
        assert script.stdout.readline() == b"finished\n"
        return b"current\n", read_file(second / "ledger")


run_scenario(write_after_revocation)
