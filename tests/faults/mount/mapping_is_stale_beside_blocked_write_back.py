#!/usr/bin/env python3
"""Under another process's lock, a mapping shows old bytes while its file's write-back is blocked.

A proxy withholds the write-back of a worker's first page. Another client then changes the second
page under a lock in a guard file. A coordinator, which does not have the ledger open, takes that
lock, and the worker reads the page. The write-back is delivered if the lock waits for it.
With --control it is delivered before the change.
"""

import fcntl
import os

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file
from reply_proxy import ReplyProxy

PAGE_SIZE = 4096


def read_under_coordinator_lock():
    with Deployment(shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "ledger", bytes(PAGE_SIZE) + b"old")
        ledger = os.open(other / "ledger", os.O_RDWR)
        guard = os.open(other / "guard", os.O_RDWR | os.O_CREAT)
        coordinator, worker = Worker(deployment), Worker(deployment)
        coordinator.check_code(f"guard = os.open({mount / 'guard'!r}, os.O_RDWR)")
        worker.check_code(f"ledger = mmap.mmap(os.open({mount / 'ledger'!r}, os.O_RDWR), 0)")
        assert worker.run_code(f"ledger[{PAGE_SIZE}:]") == "b'old'"
        flusher = Worker(deployment)
        flusher.check_code(f"ledger = mmap.mmap(os.open({mount / 'ledger'!r}, os.O_RDWR), 0)")
        code = "ledger[:12] = b'stored bytes'; ledger.flush()"
        proxy.withhold_call(b"stored bytes", lambda: flusher.send_code(code))
        is_withheld = not IS_CONTROL
        if IS_CONTROL:
            proxy.deliver_call()
        with hold_lock(guard):
            os.pwrite(ledger, b"new", PAGE_SIZE)
        coordinator.send_code(f"set_lock(guard, {fcntl.F_RDLCK})")
        outcome = coordinator.receive_outcome(3)
        if outcome == "timeout" and is_withheld:
            proxy.deliver_call()
            is_withheld = False
        assert "success" in (outcome, outcome == "timeout" and coordinator.receive_outcome())
        record = worker.run_code(f"ledger[{PAGE_SIZE}:]")
        if is_withheld:
            proxy.deliver_call()
        assert flusher.receive_outcome() == "success"
        return "b'new'", record


run_scenario(read_under_coordinator_lock)
