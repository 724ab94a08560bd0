#!/usr/bin/env python3
"""`admin revoke --pid` deadlocks with an execve that closes a locked file.

Reading a process's files in /proc can wait for its execve, so the revocation must not occupy a task
queue that the FLUSH of an execve needs. Not every kernel waits there: a FIFO over this script's
`maps`, which the fence's report reads, forces the wait. With --control nothing is revoked.
"""

import os
import subprocess
import threading

from harness import IS_CONTROL, Deployment, Worker, has_exited, run_scenario, write_file

QUEUE_COUNT = 3  # Of the queues that all processes shared in 0.4.0.


def execute_during_revocation():
    with Deployment(shared_mappings=True) as deployment:
        mount = deployment.start_mount("first")
        for name in ("revoked", "locked", "mapped"):
            write_file(mount / name, bytes(4096))
        holder = Worker(deployment)
        holder.check_code(f"set_lock(os.open({mount / 'revoked'!r}, os.O_RDWR), fcntl.F_WRLCK)")
        while ((program := Worker(deployment)).process.pid - holder.process.pid) % QUEUE_COUNT:
            pass
        program.check_code(f"set_lock(os.open({mount / 'locked'!r}, os.O_RDWR), fcntl.F_WRLCK)")
        program.check_code(f"mapping = mmap.mmap(os.open({mount / 'mapped'!r}, os.O_RDWR), 4096)")
        program.check_code("mapping[0] = 1")
        if not IS_CONTROL:
            pid = str(holder.process.pid)
            arguments = ["revoke", deployment.find_client_id(mount), "--pid", pid]
            fifo_path = os.path.join(deployment.directory, "maps")
            os.mkfifo(fifo_path)
            subprocess.run(["mount", "--bind", fifo_path, f"/proc/{os.getpid()}/maps"], check=True)
            threading.Thread(target=deployment.run_admin, args=arguments, daemon=True).start()
            os.open(fifo_path, os.O_WRONLY)  # Returns when the mount has opened it.
        program.send_code("os.execv('/bin/true', ['true'])")
        return "execve ends", "execve ends" if has_exited(program.process, 30) else "execve hangs"


run_scenario(execute_during_revocation)
