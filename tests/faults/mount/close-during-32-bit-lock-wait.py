#!/usr/bin/env python3
"""The mount must decode a 32-bit program's lock call, to see which descriptor it waits through.

If that descriptor is closed, the call fails and must leave no lock. With --close-duplicate, or with
--control, only a duplicate is closed: the call must succeed, and keep its lock.
"""

import errno
import fcntl
import os
import subprocess
import sys

from harness import IS_CONTROL, Deployment, get_outcome, run_scenario, set_lock, wait_until

CLOSES_DUPLICATE = IS_CONTROL or "--close-duplicate" in sys.argv


def close_during_wait():
    with Deployment() as deployment:
        program = deployment.compile_program(
            "lock_32_bit.cpp", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector"
        )
        local, remote = deployment.start_mount("local"), deployment.start_mount("remote")
        holder = os.open(remote / "guard", os.O_RDWR | os.O_CREAT)
        set_lock(holder, fcntl.F_WRLCK)
        process = deployment.start_process(
            [program],
            stdin=subprocess.PIPE,
            stdout=os.open(local / "guard", os.O_RDWR),
            stderr=subprocess.PIPE,
            bufsize=0,
        )
        wait_until(lambda: "guard" in deployment.run_admin("waits").stdout, 10, "the call waits")
        process.stdin.write(bytes([9 if CLOSES_DUPLICATE else 1]))
        output = b""
        while b"c" not in output:
            output += process.stderr.read(1)
        set_lock(holder, fcntl.F_UNLCK)
        error_number = (output.replace(b"c", b"") or process.stderr.read(1))[0]
        return ("success", "EAGAIN") if CLOSES_DUPLICATE else ("EBADF", "success"), (
            errno.errorcode.get(error_number, "success"),
            get_outcome(lambda: set_lock(holder, fcntl.F_WRLCK, command=fcntl.F_SETLK))
            or "success",
        )


run_scenario(close_during_wait)
