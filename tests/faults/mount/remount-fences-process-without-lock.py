#!/usr/bin/env python3
"""After SIGTERM of a mount that had no locks, a logger must be able to write through the next one.

It opens its log again before it closes the old descriptor. With --control it closes that first.
With --other-lock another process has a lock on another file, on which the logger can rely, so it is
fenced until both have closed their files.
"""

import sys

from harness import IS_CONTROL, Deployment, Worker, run_scenario


def reopen_log():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        logger = Worker(deployment)
        open_call = f"os.open({mount / 'log'!r}, os.O_WRONLY | os.O_APPEND | os.O_CREAT)"
        logger.check_code(f"log = {open_call}")
        if "--other-lock" in sys.argv:
            holder = Worker(deployment)
            holder.check_code(
                f"guard = open({mount / 'guard'!r}, 'w'); set_lock(guard, fcntl.F_WRLCK)"
            )
        mount.process.terminate()
        assert mount.process.wait(60) == 0
        deployment.start_mount("first")
        if "--other-lock" in sys.argv:
            if (outcome := logger.run_code(open_call)) != "EIO":
                return "EIO", outcome
            holder.run_code("guard.close()")
        if IS_CONTROL or "--other-lock" in sys.argv:
            logger.run_code("os.close(log)")
        return "6", logger.run_code(f"os.write({open_call}, b'record')")


run_scenario(reopen_log)
