#!/usr/bin/env python3
"""Writes that wait for a stopped desktop block another process's locks on unrelated files.

Each write extends a mapped file and leaves a gap. The other process has truncated its files, which
a running client has then extended. With --control the blocked writes leave no gap.
"""

import os
import signal

from harness import IS_CONTROL, Deployment, Worker, run_scenario, wait_until, write_file

# The mount assigns each file to one of 19 queues by an address, so some of these share a queue.
BLOCKED_COUNT = 5
UNRELATED_COUNT = 100


def lock_unrelated_files():
    with Deployment(shared_mappings=True) as deployment:
        batch, desktop, clerk = map(deployment.start_mount, ("batch", "desktop", "clerk"))
        holder, locker = Worker(deployment), Worker(deployment)
        writers = [Worker(deployment) for _ in range(BLOCKED_COUNT)]
        locker.check_code("descriptors = []")
        for index in range(UNRELATED_COUNT):
            name = f"unrelated{index}"
            locker.check_code(
                f"descriptors.append(os.open({batch / name!r}, os.O_RDWR | os.O_CREAT));"
                "os.ftruncate(descriptors[-1], 10)"
            )
        for index, writer in enumerate(writers):
            name = f"ledger{index}"
            holder.check_code(
                f"size = os.write(os.open({desktop / name!r}, os.O_RDWR | os.O_CREAT), bytes(100))"
            )
            writer.check_code(
                f"ledger = os.open({batch / name!r}, os.O_RDWR);"
                "mapping = mmap.mmap(ledger, 100, access=mmap.ACCESS_READ); value = mapping[0]"
            )
        desktop.process.send_signal(signal.SIGSTOP)
        os.waitpid(desktop.process.pid, os.WUNTRACED)
        for writer in writers:
            writer.send_code(f"os.pwrite(ledger, b'record', {100 if IS_CONTROL else 128})")
        wait_until(
            lambda: deployment.run_admin("waits").stdout.count("ledger") >= BLOCKED_COUNT,
            20,
            "the writes wait",
        )
        for index in range(UNRELATED_COUNT):
            write_file(clerk / f"unrelated{index}", bytes(20))
        outcome = locker.run_code("set_lock(descriptors[0], fcntl.F_WRLCK)", 15)
        desktop.process.send_signal(signal.SIGCONT)
        return "success", outcome


run_scenario(lock_unrelated_files)
