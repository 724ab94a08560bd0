#!/usr/bin/env python3
"""On the mount, the only holder's upgrade waits for ever behind two waiters.

It has the cause of free_record_hangs_behind_two_waiters.py. With --control one process waits.
"""

import os
import subprocess
import time

import harness
from harness import IS_CONTROL, ClientProcess, Server, run_scenario

MAX_WAIT_SECONDS = 40


def start_mount(server):
    mount_point = harness.make_temporary_directory()
    harness.cleanup_stack.callback(subprocess.run, ["umount", "-lq", mount_point])
    process = harness.start_process(
        [f"{harness.BUILD_DIRECTORY}/rangefs", "mount", server.address, mount_point],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    harness.cleanup_stack.callback(process.wait, 10)
    harness.cleanup_stack.callback(process.terminate)
    while not os.path.ismount(mount_point):
        time.sleep(0.1)
    return mount_point


def check_upgrade_is_granted():
    server = Server()
    other_user = ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+')")
    mount_point = start_mount(server)
    holder, *waiters = (ClientProcess() for _ in range(2 if IS_CONTROL else 3))
    for process in (holder, *waiters):
        process.run_source(
            f"from fcntl import *; descriptor = os.open('{mount_point}/ledger', os.O_RDWR)"
        )
    holder.run_source("lockf(descriptor, LOCK_SH, 4096)")
    update = "lockf(descriptor, LOCK_EX, 4096); lockf(descriptor, LOCK_UN, 4096)"
    for waiter in waiters:
        waiter.send_source(update)
        time.sleep(0.2)
    time.sleep(0.5)
    start_time = time.monotonic()
    status, _ = holder.try_source(update, MAX_WAIT_SECONDS)
    return (
        status == "ok",
        "the upgrade is granted within a few seconds",
        f"{status} after {time.monotonic() - start_time:.1f} s",
    )


if __name__ == "__main__":
    run_scenario(check_upgrade_is_granted)
