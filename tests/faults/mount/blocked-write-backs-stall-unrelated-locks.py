#!/usr/bin/env python3
"""Write-backs that wait for a stopped client stall a lock on an unrelated file.

A stopped mount has the delegations of FILE_COUNT files. On another mount, one job for each file
stores into a mapping and unlocks a range of a guard file. Each write-back waits for its recall, on
a thread of the mount. The unrelated lock needs a thread too, to refresh its file's size.
"""

import fcntl
import mmap
import os
import signal

from harness import Deployment, Worker, hold_lock, read_file, run_scenario, wait_until, write_file

FILE_COUNT = 80
# The limit of 0.4.0.
BLOCKED_THREAD_COUNT = 64


def start_job(mount, index):
    if os.fork():
        return
    try:
        ledger = mmap.mmap(os.open(mount / f"ledger{index}", os.O_RDWR), 4096)
        with hold_lock(os.open(mount / "guard", os.O_RDWR), index, 1):
            ledger[0] = 1
    finally:
        os._exit(0)


def count_blocked_threads(mount):
    directory = f"/proc/{mount.process.pid}/task"
    count = 0
    for thread_id in os.listdir(directory):
        try:
            count += read_file(f"{directory}/{thread_id}/stat").split(b") ")[1].startswith(b"D")
        except OSError:
            pass  # The thread has ended.
    return count


def lock_beside_blocked_write_backs():
    with Deployment(shared_mappings=True) as deployment:
        mount, desktop, clerk = map(deployment.start_mount, ("jobs", "desktop", "clerk"))
        for name in ("guard", "unrelated"):
            write_file(mount / name, b"")
        holder = Worker(deployment)
        for index in range(FILE_COUNT):
            path = desktop / f"ledger{index}"
            holder.check_code(f"file = os.open({path!r}, os.O_RDWR | os.O_CREAT)")
            holder.check_code("size = os.write(file, bytes(4096))")
        desktop.process.send_signal(signal.SIGSTOP)
        for index in range(FILE_COUNT):
            start_job(mount, index)
        wait_until(
            lambda: count_blocked_threads(mount) >= BLOCKED_THREAD_COUNT, 40, "write-backs wait"
        )
        bystander = Worker(deployment)
        bystander.check_code(f"file = os.open({mount / 'unrelated'!r}, os.O_RDONLY)")
        with open(clerk / "unrelated", "ab") as file:
            file.write(b"record")
        command = f"set_lock(file, fcntl.F_RDLCK, 0, 6, {fcntl.F_SETLK})"
        return "success", bystander.run_code(command, timeout=3)


run_scenario(lock_beside_blocked_write_backs)
