#!/usr/bin/env python3
"""SIGKILL must end a process whose unsent change of a name or an attribute waits for the server.

That change must not take effect after the exit. With --mkdir it creates a directory, and with
--rmdir it removes one. With --ftruncate or --fallocate it extends a file, and with --mknod it
creates one. With --control the process waits in fstat instead.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, has_exited, read_file, run_scenario, wait_until


def kill_waiting_process():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", None, "nodelegations" if IS_CONTROL else None)
        os.makedirs(mount / "reports/old")
        worker = Worker(deployment)
        worker.check_code(f"os.chdir({mount / 'reports'!r})")
        worker.check_code("file = os.open('ledger', os.O_RDWR | os.O_CREAT, 0o600)")
        worker.check_code("names = os.listdir(), os.path.exists('new'), os.stat('old')")
        deployment.kill_server()
        log_path = os.path.join(deployment.directory, "first.log")
        wait_until(lambda: b"disconnected" in read_file(log_path), 60, "the mount is disconnected")
        call = "os.fchmod(file, 0o666)"
        if "--mkdir" in sys.argv:
            call = "os.mkdir('new')"
        if "--rmdir" in sys.argv:
            call = "os.rmdir('old')"
        if "--ftruncate" in sys.argv:
            call = "os.ftruncate(file, 100)"
        if "--fallocate" in sys.argv:
            call = "os.posix_fallocate(file, 0, 100)"
        if "--mknod" in sys.argv:
            call = "os.mknod('new')"
        worker.send_code("os.fstat(file)" if IS_CONTROL else call)
        path = f"/proc/{worker.process.pid}/wchan"
        wait_until(lambda: read_file(path) == b"request_wait_answer", 60, "the call waits")
        print("before SIGKILL:", worker.receive_outcome(timeout=1))
        worker.process.kill()
        if not has_exited(worker.process, 15):
            return "exited", "alive after 15 s"
        deployment.start_server()
        os.mkdir(mount / "barrier")
        status, names = os.stat(mount / "reports/ledger"), sorted(os.listdir(mount / "reports"))
        return (["ledger", "old"], 0o600, 0), (names, status.st_mode & 0o777, status.st_size)


run_scenario(kill_waiting_process)
