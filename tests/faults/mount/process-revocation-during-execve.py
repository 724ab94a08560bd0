#!/usr/bin/env python3
"""`admin revoke --pid` deadlocks with another process's execve, which closes a locked file.

The revocation waits for that execve to read its descriptors, so it must not occupy a task queue
that the execve's FLUSH needs. A stopped second mount holds the execve at an earlier descriptor.
With --control nothing is revoked.
"""

import glob
import os
import signal
import threading

from harness import IS_CONTROL, Deployment, Worker, get_outcome, has_exited, read_file
from harness import run_scenario, wait_until, write_file

QUEUE_COUNT = 3  # Of PageInvalidator::get_queue_id.


def list_thread_states(process):
    paths = glob.glob(f"/proc/{process.pid}/task/*/stat")
    outcomes = [get_outcome(lambda: read_file(path)) for path in paths]
    return {text.rpartition(b") ")[2][:1] for text in outcomes if isinstance(text, bytes)}


def revoke_during_execve():
    with Deployment() as deployment:
        mount, stopped = deployment.start_mount("first"), deployment.start_mount("second")
        for name in ("revoked", "locked", "mapped", "earlier"):
            write_file(mount / name, bytes(4096))
        holder = Worker(deployment)
        holder.check_code(f"set_lock(os.open({mount / 'revoked'!r}, os.O_RDWR), fcntl.F_WRLCK)")
        while ((program := Worker(deployment)).process.pid - holder.process.pid) % QUEUE_COUNT:
            pass
        program.check_code(f"earlier = os.open({stopped / 'earlier'!r}, os.O_RDWR)")
        program.check_code(f"set_lock(os.open({mount / 'locked'!r}, os.O_RDWR), fcntl.F_WRLCK)")
        program.check_code(f"mapping = mmap.mmap(os.open({mount / 'mapped'!r}, os.O_RDWR), 4096)")
        program.check_code("mapping[0] = 1")
        arguments = ["revoke", deployment.find_client_id(mount), "--pid", str(holder.process.pid)]
        stopped.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: list_thread_states(stopped.process) == {b"T"}, 30, "the mount stops")
        descriptor = program.run_code("earlier")
        program.send_code("os.execv('/bin/true', ['true'])")
        descriptor_directory = f"/proc/{program.process.pid}/fd"
        wait_until(lambda: descriptor not in os.listdir(descriptor_directory), 30, "execve closes")
        if not IS_CONTROL:
            threading.Thread(target=deployment.run_admin, args=arguments, daemon=True).start()
            wait_until(lambda: b"D" in list_thread_states(mount.process), 30, "the mount waits")
        stopped.process.send_signal(signal.SIGCONT)
        return "execve ends", "execve ends" if has_exited(program.process, 30) else "execve hangs"


run_scenario(revoke_during_execve)
