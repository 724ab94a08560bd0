#!/usr/bin/env python3
"""An open that begins after a `chmod 755` of its directory has returned gets EACCES.

The mount is 300 ms from the server. The owner's `fstat` of a private directory is in flight while
another client opens that directory to all. Then another user, whose working directory it is, opens
a file there. The reply to the `fstat` makes the kernel discard the newer one to its search check.
With --control no `fstat` is in flight.
"""

import os
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

OWNER_ID, OTHER_USER_ID = 1000, 1001
DELAY_SECONDS = 0.15
ATTEMPT_COUNT = 3


def start_user(deployment, user_id):
    worker = Worker(deployment)
    worker.check_code(f"os.setgroups([]); os.setgid({user_id}); os.setuid({user_id})")
    return worker


def open_after_chmod(near_path, far_path, owner, other):
    os.mkdir(near_path, 0o755)
    write_file(f"{near_path}/ledger", b"public")
    os.chown(near_path, OWNER_ID, OWNER_ID)
    other.check_code(f"os.chdir({far_path!r})")
    os.chmod(near_path, 0o700)
    owner.check_code(f"directory = os.open({far_path!r}, os.O_RDONLY)")
    os.utime(near_path)  # Recalls the far mount's copy.
    time.sleep(1)
    if not IS_CONTROL:
        owner.send_code("os.fstat(directory) and None")
    # A directory that has just changed is not leased, so the `chmod` waits for no recall.
    deadline = time.monotonic() + 1.3 * DELAY_SECONDS
    while time.monotonic() < deadline:
        os.utime(near_path)
        time.sleep(0.01)
    os.chmod(near_path, 0o755)
    outcome = other.run_code("descriptor = os.open('ledger', os.O_RDONLY)")
    if not IS_CONTROL:
        owner.receive_outcome()
    return outcome


def open_in_public_directories():
    os.umask(0o022)
    with Deployment() as deployment:
        near = deployment.start_mount("near")
        far = deployment.start_mount("far", deployment.start_proxy(DELAY_SECONDS)[0])
        owner, other = start_user(deployment, OWNER_ID), start_user(deployment, OTHER_USER_ID)
        outcomes = [
            open_after_chmod(near / f"hr{index}", far / f"hr{index}", owner, other)
            for index in range(ATTEMPT_COUNT)
        ]
        return ["success"] * ATTEMPT_COUNT, outcomes


run_scenario(open_in_public_directories)
