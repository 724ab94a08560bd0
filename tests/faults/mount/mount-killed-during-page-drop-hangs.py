#!/usr/bin/env python3
"""A mount that is killed with its watchdog while it drops mapped pages never fails its callers.

The drop waits for a page whose read a proxy withholds. With --control only the mount is killed.
"""

import os
import signal

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file
from reply_proxy import ReplyProxy


def kill_during_unlock():
    with Deployment(shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        mount = deployment.start_mount("first", proxy.port, "nodelegations")
        write_file(mount / "ledger", b"APPROVED")
        locker, reader = Worker(deployment), Worker(deployment)
        for worker in (locker, reader):
            worker.check_code(f"ledger = os.open({mount / 'ledger'!r}, os.O_RDWR)")
        locker.check_code("set_lock(ledger, fcntl.F_WRLCK)")
        proxy.withhold_reply(b"APPROVED", lambda: reader.send_code("read_with_sendfile(ledger, 8)"))
        assert locker.run_code("set_lock(ledger, fcntl.F_UNLCK)", timeout=1) == "timeout"
        if not IS_CONTROL:
            process_id = mount.process.pid
            watchdog_id = int(read_file(f"/proc/{process_id}/task/{process_id}/children"))
            os.kill(watchdog_id, signal.SIGKILL)
        mount.process.kill()
        has_returned = locker.receive_outcome(timeout=5) != "timeout"
        return "the unlock fails", "the unlock fails" if has_returned else "the unlock hangs"


run_scenario(kill_during_unlock)
