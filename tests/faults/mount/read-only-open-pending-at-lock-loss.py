#!/usr/bin/env python3
"""A read-only open whose lookup is pending when its process loses a lock must succeed.

With --control the open begins after the loss.
"""

import os
import signal

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, wait_until, write_file
from reply_proxy import ReplyProxy


def read_across_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port)
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"record")
        job = Worker(deployment)
        job.check_code(
            f"os.chdir({first.path!r}); guard = os.open('guard', os.O_RDWR | os.O_CREAT)\n"
            "set_lock(guard, fcntl.F_WRLCK)\n"
            "from concurrent import futures; pool = futures.ThreadPoolExecutor()"
        )
        code = "ledger = pool.submit(os.open, 'ledger', os.O_RDONLY)"
        if not IS_CONTROL:
            proxy.withhold_reply(b"ledger", lambda: job.check_code(code))
        first.process.send_signal(signal.SIGSTOP)
        with hold_lock(os.open(second / "guard", os.O_RDWR)):
            first.process.send_signal(signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 60, "reads fail")
            job.check_code(code) if IS_CONTROL else proxy.deliver_reply()
            return "b'record'", job.run_code("os.read(ledger.result(), 6)")


run_scenario(read_across_loss)
