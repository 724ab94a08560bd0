#!/usr/bin/env python3
"""A killed process must exit while its close waits for a server that is down.

Its write must reach the restarted server before its lock ends. With --fsync it is killed in fsync,
and with --idle outside any call. With --control the server stays up.
"""

import contextlib
import os
import sys

from harness import IS_CONTROL, Deployment, Worker, has_exited, read_file, run_scenario, wait_until
from reply_proxy import ReplyProxy

WHOLE_FILE_COMMIT = bytes.fromhex("00000005") + bytes(12)


class CommitDroppingProxy(ReplyProxy):
    """Keeps a write unstable, which the mount would commit after 1 s."""

    drops_commits = not IS_CONTROL

    def accept_connections(self):
        while True:
            with contextlib.suppress(ConnectionError):
                super().accept_connections()

    def send_call(self, server, record):
        if not (self.drops_commits and record.endswith(WHOLE_FILE_COMMIT)):
            server.sendall(record)


def kill_closing_process():
    with Deployment() as deployment:
        proxy = CommitDroppingProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port)
        second = deployment.start_mount("second")
        worker, successor = Worker(deployment), Worker(deployment)
        worker.check_code(f"file = os.open({first / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        worker.check_code("set_lock(file, fcntl.F_WRLCK); size = os.write(file, b'record')")
        if not IS_CONTROL:
            deployment.kill_server()
            proxy.drops_commits = False
        if not IS_CONTROL and "--idle" not in sys.argv:
            worker.send_code("os.fsync(file)" if "--fsync" in sys.argv else "os.close(file)")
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
