#!/usr/bin/env python3
"""A process that lost its lock with a terminated mount must stay fenced after a second remount.

With --control there is only one.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario


def write_after_remounts():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        job = Worker(deployment)
        job.check_code(f"guard = open({mount / 'guard'!r}, 'w'); set_lock(guard, fcntl.F_WRLCK)")
        for _ in range(1 if IS_CONTROL else 2):
            mount.process.terminate()
            assert mount.process.wait(60) == 0
            mount = deployment.start_mount("first")
        code = f"os.write(os.open({mount / 'ledger'!r}, os.O_WRONLY | os.O_CREAT), b'stale')"
        return "EIO", job.run_code(code)


run_scenario(write_after_remounts)
