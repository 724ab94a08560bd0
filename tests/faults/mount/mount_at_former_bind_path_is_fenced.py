#!/usr/bin/env python3
"""A new mount is fenced because another, running mount was once bound to its path.

A directory of the first mount is bound to a path and unmounted from it again, without any use. A
new mount at that path then refuses every change while any program holds a lock on the first one.
With --control the directory is bound to a different path.
With --detach a job holds a lock through the bind mount, which `umount -l` removes. The new mount
must then be fenced. With --move, `mount --move` takes it away instead.
With --container the first mount has its own PID namespace.
"""

import fcntl
import os
import subprocess
import sys
import time

from harness import (IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, common, get_outcome, run_scenario,
                     set_lock, write_file)


def write_through_new_mount():
    with Deployment() as deployment:
        prefix = UNTRACEABLE_PREFIX if "--container" in sys.argv else ()
        first = deployment.start_mount("first", prefix=prefix)
        os.mkdir(first / "reports")
        bind_path = deployment.get_path("unrelated" if IS_CONTROL else "second")
        os.mkdir(bind_path)
        subprocess.run(["mount", "--bind", first / "reports", bind_path], check=True)
        time.sleep(1)  # The mount reads the mount table asynchronously.
        if "--detach" in sys.argv or "--move" in sys.argv:
            set_lock(os.open(f"{bind_path}/guard", os.O_RDWR | os.O_CREAT), fcntl.F_WRLCK)
            command = ["umount", "-l", bind_path]
            if "--move" in sys.argv:
                command = ["mount", "--move", bind_path, deployment.get_path("moved")]
                os.mkdir(command[-1])
                deployment.mountpoints.append(command[-1])
            subprocess.run(command, check=True)
            second = deployment.start_mount("second")
            outcome = get_outcome(lambda: write_file(second / "ledger", b"beside the lock"))
            return None if IS_CONTROL else "EIO", outcome
        subprocess.run(["umount", bind_path], check=True)
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"before the lock")
        set_lock(os.open(first / "guard", os.O_RDWR | os.O_CREAT), fcntl.F_WRLCK)
        outcome = get_outcome(lambda: write_file(second / "ledger", b"beside the lock"))
        print(common.run_rangefs("fence-status", second.path).stdout, end="")
        return "success", outcome or "success"


run_scenario(write_through_new_mount)
