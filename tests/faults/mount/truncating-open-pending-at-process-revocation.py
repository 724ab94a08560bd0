#!/usr/bin/env python3
"""An open with O_WRONLY | O_TRUNC that is pending at `admin revoke --pid` must change nothing.

The reply to the OPEN of a job's helper is delayed. The job is revoked and killed, and the next lock
holder writes the ledger. With --control the helper opens with O_RDWR | O_TRUNC, and with
--read-only with O_RDONLY | O_TRUNC.
"""

import os
import subprocess
import sys

from harness import (IS_CONTROL, PROGRAM, Deployment, Worker, hold_lock, read_file, run_scenario,
                     wait_until, write_file)
from reply_proxy import ReplyProxy

SUCCESSFUL_OPEN = bytes.fromhex("00000016 00000000 00000012 00000000")  # After a PUTFH.


def is_fenced(mount):
    command = [PROGRAM, "fence-status", mount.path]
    return subprocess.run(command, capture_output=True).returncode == 1


def truncate_after_revocation():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port, "nodelegations")
        second = deployment.start_mount("second")
        write_file(second / "ledger", b"first")
        job, helper = Worker(deployment), Worker(deployment)
        job.check_code(f"guard = open({first / 'guard'!r}, 'w'); set_lock(guard, fcntl.F_WRLCK)")
        access = os.O_RDONLY if "--read-only" in sys.argv else os.O_WRONLY
        flags = (os.O_RDWR if IS_CONTROL else access) | os.O_TRUNC
        code = f"os.close(os.open({first / 'ledger'!r}, {flags}))"
        proxy.withhold_reply(SUCCESSFUL_OPEN, lambda: helper.send_code(code))
        client_id = deployment.find_client_id(first)
        result = deployment.run_admin("revoke", client_id, "--pid", str(job.process.pid))
        assert result.returncode == 0, result
        wait_until(lambda: is_fenced(first), 5, "the mount is fenced")
        job.process.kill()
        job.process.wait(10)
        with hold_lock(os.open(second / "guard", os.O_RDWR)):
            write_file(second / "ledger", b"second")
            proxy.deliver_reply()
            return ("EIO", b"second"), (helper.receive_outcome(), read_file(second / "ledger"))


run_scenario(truncate_after_revocation, 40)
