#!/usr/bin/env python3
"""An unlink whose revalidation of a known name is pending at a lock's loss must fail with EIO.

Another thread closes the lock's descriptor before the lookup returns, which ends the process's
fence. With --control the kernel does not know the name. With --untraceable the error is ENOMEM.
"""

import os
import signal
import sys

from harness import (IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, hold_lock, read_file,
                     run_scenario, wait_until, write_file)
from reply_proxy import ReplyProxy

IS_UNTRACEABLE = "--untraceable" in sys.argv


def unlink_across_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        proxy = ReplyProxy(deployment.port)
        prefix = UNTRACEABLE_PREFIX if IS_UNTRACEABLE else ()
        first = deployment.start_mount("first", proxy.port, prefix=prefix)
        mount_id = first.process.pid
        if IS_UNTRACEABLE:
            mount_id = int(read_file(f"/proc/{mount_id}/task/{mount_id}/children"))
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"record")
        if not IS_CONTROL:
            os.stat(first / "ledger")
        write_file(second / "other", b"")  # Ends the mount's cache of the directory.
        job = Worker(deployment)
        job.check_code(
            f"os.chdir({first.path!r}); guard = os.open('guard', os.O_RDWR | os.O_CREAT)\n"
            "set_lock(guard, fcntl.F_WRLCK)\n"
            "from concurrent import futures; pool = futures.ThreadPoolExecutor()"
        )
        code = "removal = pool.submit(os.unlink, 'ledger')"
        proxy.withhold_reply(b"ledger", lambda: job.check_code(code))
        os.kill(mount_id, signal.SIGSTOP)
        with hold_lock(os.open(second / "guard", os.O_RDWR)):
            os.kill(mount_id, signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 60, "reads fail")
            job.run_code("os.close(guard)")
            proxy.deliver_reply()
            actual = job.run_code("removal.result()"), os.path.exists(second / "ledger")
        return ("ENOMEM" if IS_UNTRACEABLE else "EIO", True), actual


run_scenario(unlink_across_loss)
