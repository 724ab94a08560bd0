#!/usr/bin/env python3
"""An open with O_TRUNC that is pending when its mount loses a lock must change nothing.

The reply to a helper's OPEN is delayed until the next holder has written the ledger, and the fence
has ended. With --read-only the open has O_RDONLY. With --control it also lacks O_TRUNC, and must
succeed.
"""

import os
import signal
import sys

from harness import (IS_CONTROL, Deployment, Worker, hold_lock, read_file, run_scenario, wait_until,
                     write_file)
from reply_proxy import ReplyProxy

SUCCESSFUL_OPEN = bytes.fromhex("00000016 00000000 00000012 00000000")  # After a PUTFH.


def truncate_across_loss():
    with Deployment("--lease-seconds", "3") as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port, "nodelegations")
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"first")
        job, helper = Worker(deployment), Worker(deployment)
        job.check_code(f"guard = os.open({first / 'guard'!r}, os.O_RDWR | os.O_CREAT)\n"
                       "set_lock(guard, fcntl.F_WRLCK)")
        access = os.O_RDONLY if "--read-only" in sys.argv else os.O_WRONLY
        flags = os.O_RDONLY if IS_CONTROL else access | os.O_TRUNC
        code = f"os.open({first / 'ledger'!r}, {flags}) >= 0"
        proxy.withhold_reply(SUCCESSFUL_OPEN, lambda: helper.send_code(code))
        first.process.send_signal(signal.SIGSTOP)
        with hold_lock(os.open(second / "guard", os.O_RDWR)):
            write_file(second / "ledger", b"second")
            first.process.send_signal(signal.SIGCONT)
            wait_until(lambda: job.run_code("os.pread(guard, 1, 0)") == "EIO", 60, "reads fail")
            job.run_code("os.close(guard)")
            proxy.deliver_reply()
            actual = helper.receive_outcome(), read_file(second / "ledger")
        return ("True" if IS_CONTROL else "EIO", b"second"), actual


run_scenario(truncate_across_loss)
