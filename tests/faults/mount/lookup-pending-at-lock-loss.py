#!/usr/bin/env python3
"""An unlink whose lookup is pending when its process loses a lock must fail with EIO.

Another thread closes the lock's descriptor before the lookup returns, which ends the process's
fence. With --control the unlink begins after that close, and succeeds.
"""

import os
import signal

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, wait_until, write_file
from reply_proxy import ReplyProxy


def unlink_across_loss():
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
        code = "removal = pool.submit(os.unlink, 'ledger')"
        if not IS_CONTROL:
            proxy.withhold_reply(b"ledger", lambda: job.check_code(code))
        first.process.send_signal(signal.SIGSTOP)
        with hold_lock(os.open(second / "guard", os.O_RDWR)):
            first.process.send_signal(signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 60, "reads fail")
            job.run_code("os.close(guard)")
            job.check_code(code) if IS_CONTROL else proxy.deliver_reply()
            actual = job.run_code("removal.result()"), os.path.exists(second / "ledger")
        return ("success", False) if IS_CONTROL else ("EIO", True), actual


run_scenario(unlink_across_loss)
