#!/usr/bin/env python3
"""A mount that is killed with its watchdog while it drops mapped pages never fails its callers.

Another client's write causes the drop, which waits for a page whose read a proxy withholds.
With --control only the mount is killed.
"""

import contextlib
import os
import pathlib
import signal

from common import wait_until
from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file
from reply_proxy import ReplyProxy


def is_waiting_for_page(process_id):
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            if "folio" in (task / "wchan").read_text():
                return True
    return False


def kill_during_page_drop():
    with Deployment(shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        mount = deployment.start_mount("first", proxy.port, "nodelegations")
        write_file(mount / "ledger", b"APPROVED")
        other = deployment.start_mount("second", deployment.port, "nodelegations")
        writer, reader = Worker(deployment), Worker(deployment)
        writer.check_code(f"ledger = os.open({other / 'ledger'!r}, os.O_RDWR)")
        reader.check_code(f"ledger = os.open({mount / 'ledger'!r}, os.O_RDWR)")
        proxy.withhold_reply(b"APPROVED", lambda: reader.send_code("read_with_sendfile(ledger, 8)"))
        writer.send_code("os.pwrite(ledger, b'REJECTED', 0)")
        wait_until(lambda: is_waiting_for_page(mount.process.pid))
        if not IS_CONTROL:
            process_id = mount.process.pid
            watchdog_id = int(read_file(f"/proc/{process_id}/task/{process_id}/children"))
            os.kill(watchdog_id, signal.SIGKILL)
        mount.process.kill()
        has_returned = reader.receive_outcome(timeout=5) != "timeout"
        return "the read fails", "the read fails" if has_returned else "the read hangs"


run_scenario(kill_during_page_drop)
