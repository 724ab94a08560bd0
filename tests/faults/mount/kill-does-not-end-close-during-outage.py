#!/usr/bin/env python3
"""A killed process must exit while its close waits for a server that is down.

Its write must reach the restarted server before its lock ends. With --idle it is killed outside any
call, and with --fsync after an fsync, which has nothing to wait for.
With --control the server stays up.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, has_exited, read_file, run_scenario, wait_until


def kill_closing_process():
    with Deployment() as deployment:
        first = deployment.start_mount("first", options="nodelegations")
        second = deployment.start_mount("second")
        worker, successor = Worker(deployment), Worker(deployment)
        worker.check_code(f"file = os.open({first / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        worker.check_code("set_lock(file, fcntl.F_WRLCK); size = os.write(file, b'record')")
        if not IS_CONTROL:
            deployment.kill_server()
        if "--fsync" in sys.argv:
            worker.check_code("os.fsync(file)")
        elif not IS_CONTROL and "--idle" not in sys.argv:
            worker.send_code("os.close(file)")
            path = os.path.join("/proc", str(worker.process.pid), "wchan")
            wait_until(lambda: read_file(path) == b"request_wait_answer", 30, "the call waits")
        worker.process.terminate() if "--idle" in sys.argv else worker.process.kill()
        state = "exited" if has_exited(worker.process, 30) else "alive"
        if not IS_CONTROL:
            deployment.start_server()
        successor.check_code(f"file = os.open({second / 'ledger'!r}, os.O_RDWR)")
        successor.check_code("set_lock(file, fcntl.F_WRLCK)")
        return ("exited", "b'record'"), (state, successor.run_code("os.pread(file, 9, 0)"))


run_scenario(kill_closing_process)
