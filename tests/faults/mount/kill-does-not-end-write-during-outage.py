#!/usr/bin/env python3
"""SIGKILL must end a process whose write waits for a server that is down.

That write must not take effect after the exit. With --append it is an append. With --sent the
server goes down after the mount has sent it. With --control the process waits for a lock instead.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, has_exited, read_file, run_scenario, wait_until
from reply_proxy import ReplyProxy

IS_SENT = "--sent" in sys.argv and not IS_CONTROL


def kill_waiting_process():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port if IS_SENT else None)
        second = deployment.start_mount("second")
        holder, worker = Worker(deployment), Worker(deployment)
        holder.check_code(f"file = os.open({second / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        holder.check_code("set_lock(file, fcntl.F_WRLCK, 4096, 1)")
        flags = os.O_RDWR | os.O_SYNC | (os.O_APPEND if "--append" in sys.argv else 0)
        worker.check_code(f"file = os.open({first / 'ledger'!r}, {flags})")
        worker.check_code("size = os.write(file, b'first')")
        call = "set_lock(file, fcntl.F_WRLCK)" if IS_CONTROL else "os.write(file, b'second')"
        if IS_SENT:
            proxy.withhold_reply(b"second", lambda: worker.send_code(call))
        deployment.kill_server()
        log_path = os.path.join(deployment.directory, "first.log")
        wait_until(lambda: b"disconnected" in read_file(log_path), 60, "the mount is disconnected")
        if not IS_SENT:
            worker.send_code(call)
        path = f"/proc/{worker.process.pid}/wchan"
        wait_until(lambda: read_file(path) == b"request_wait_answer", 60, "the call waits")
        print("before SIGKILL:", worker.receive_outcome(timeout=1))
        worker.process.kill()
        if not has_exited(worker.process, 5):
            return "exited", "alive after 5 s"
        deployment.start_server()
        with open(first / "ledger", "ab") as file:
            file.write(b"third")
        return b"firstthird", read_file(second / "ledger")


run_scenario(kill_waiting_process)
