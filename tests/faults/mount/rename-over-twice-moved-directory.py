#!/usr/bin/env python3
"""A rename must not give ESTALE if another client moves its target away during both attempts.

Programs that take a lock by renaming a directory with entries to one name race in this way. The
rename may succeed, or fail with ENOTEMPTY. With --empty the target has no entries, so it must
succeed. With --control the target is moved during the first attempt only.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, get_outcome, run_scenario, write_file
from reply_proxy import ReplyProxy

RPC_REPLY = bytes.fromhex("00000001")
IS_EMPTY = "--empty" in sys.argv


class MovingProxy(ReplyProxy):
    """Moves "current" away while the server executes a rename to it, and then moves it back."""

    remaining_move_count = 1 if IS_CONTROL else 2
    rename_xid = None

    def send_call(self, server, record):
        if b"next" in record and record.endswith(b"current\0") and self.remaining_move_count:
            self.remaining_move_count -= 1
            os.rename(self.mount / "current", self.mount / "released")
            self.rename_xid = record[4:8]
        server.sendall(record)

    def send_reply(self, client, record):
        if record[4:12] == (self.rename_xid or b"") + RPC_REPLY:
            get_outcome(lambda: os.rename(self.mount / "released", self.mount / "current"))
        client.sendall(record)


def rename_during_moves():
    with Deployment() as deployment:
        proxy = MovingProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port)
        second = proxy.mount = deployment.start_mount("second")
        for name in ("current", "next"):
            os.mkdir(second / name)
            if name == "next" or not IS_EMPTY:
                write_file(second / f"{name}/owner", b"")
        outcome = get_outcome(lambda: os.rename(first / "next", first / "current")) or "success"
        has_failed = not IS_EMPTY and os.path.exists(second / "next")
        return "ENOTEMPTY" if has_failed else "success", outcome


run_scenario(rename_during_moves)
