#!/usr/bin/env python3
"""After an explicit unmount, a running program locks and writes in the local directory beneath.

A job opens its ledger for each update. The operator unmounts between two updates, and another
mount takes the ledger's lock. The job's next lock is granted too. --control does not unmount.
"""

import subprocess

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario

UPDATE_CODE = """
with open({path!r}, 'ab', 0) as ledger:
    set_lock(ledger, fcntl.F_WRLCK, command=fcntl.F_SETLK)
    ledger.write(b'record')
"""


def update_after_unmount():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        job = Worker(deployment)
        code = UPDATE_CODE.format(path=mount / "ledger")
        job.check_code(code)
        if not IS_CONTROL:
            subprocess.run(["umount", "-c", "-l", mount.path], check=True)
        with open(other / "ledger", "r+") as ledger, hold_lock(ledger):
            outcome = job.run_code(code)
        print("the job's update:", outcome)
        expected = "the update fails"
        return expected, "it succeeds under a second lock" if outcome == "success" else expected


run_scenario(update_after_unmount)
