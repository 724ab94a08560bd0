#!/usr/bin/env python3
"""A directory must keep its files if another client moves it away during a rename over its name.

The move comes after the rename's lookups, while a proxy withholds its request. With --rmdir the
call is an rmdir, and the other client also creates a new directory. With --control the move comes
first.
"""

import os
import sys
import threading

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario, write_file
from reply_proxy import ReplyProxy

SET_NAME_FLAGS = bytes.fromhex("52460031")
IS_RMDIR = "--rmdir" in sys.argv


class ChangeProxy(ReplyProxy):
    """Withholds the first request that changes the name "current" until `release_event` is set."""

    request_event, release_event = threading.Event(), threading.Event()

    def send_call(self, server, record):
        if SET_NAME_FLAGS in record and record.endswith(b"current\0"):
            self.request_event.set()
            self.release_event.wait()
        server.sendall(record)


def move_during_removal():
    with Deployment() as deployment:
        proxy = ChangeProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port)
        second = deployment.start_mount("second")
        for name in ("current", "next"):
            os.mkdir(second / name)
        write_file(second / "current/ledger", b"record")
        descriptor = os.open(first / "current", os.O_RDONLY | os.O_DIRECTORY)
        job = Worker(deployment)
        job.check_code(f"os.chdir({first.path!r})")
        code = "os.rmdir('current')" if IS_RMDIR else "os.rename('next', 'current')"
        if not IS_CONTROL:
            job.send_code(code)
            assert proxy.request_event.wait(60), "the mount sent no change"
        os.rename(second / "current", second / "2026")
        if IS_RMDIR:
            os.mkdir(second / "current")
        proxy.release_event.set()
        outcome = job.run_code(code) if IS_CONTROL else job.receive_outcome()
        return (
            ("success", ["2026", "next" if IS_RMDIR else "current"], ["ledger"]),
            (outcome, sorted(os.listdir(second.path)), get_outcome(lambda: os.listdir(descriptor))),
        )


run_scenario(move_during_removal)
