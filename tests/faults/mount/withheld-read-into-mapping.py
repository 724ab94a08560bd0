#!/usr/bin/env python3
"""Data that pread places in a shared mapping must reach the server before the unlock returns.

A proxy withholds the read's reply while a second process locks, writes and unlocks another record,
on the same mount or, with --other-mount, on another. That drops the page that the read has pinned.
With --other-source the read is through another mount than the mapping's. With --control it is into
private memory.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, hold_lock, read_file, run_scenario, write_file
from reply_proxy import ReplyProxy

RECORD = b"imported" * 512
RECORD_SIZE = len(RECORD)


def load_record():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        first, second = (deployment.start_mount(name, proxy.port) for name in ("first", "second"))
        source_mount, other_mount = first, second
        if "--other-source" in sys.argv:
            source_mount, other_mount = second, first
        write_file(other_mount / "source", RECORD)
        write_file(first / "ledger", bytes(2 * RECORD_SIZE))
        writer = os.open((second if "--other-mount" in sys.argv else first) / "ledger", os.O_RDWR)
        reader = Worker(deployment)
        reader.check_code(
            f"source = os.open({source_mount / 'source'!r}, os.O_RDONLY);"
            f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR);"
            f"mapping = mmap.mmap(ledger, {RECORD_SIZE});"
            f"set_lock(ledger, fcntl.F_WRLCK, 0, {RECORD_SIZE})"
        )
        code = (
            f"mapping[:] = os.pread(source, {RECORD_SIZE}, 0)"
            if IS_CONTROL
            else f"assert os.preadv(source, [mapping], 0) == {RECORD_SIZE}"
        )
        proxy.withhold_reply(RECORD, lambda: reader.send_code(code))
        with hold_lock(writer, RECORD_SIZE, RECORD_SIZE):
            os.pwrite(writer, b"x" * RECORD_SIZE, RECORD_SIZE)
        # A grant waits for the drop that another mount's write has begun.
        with open(first / "ledger", "r+b") as file, hold_lock(file, RECORD_SIZE, RECORD_SIZE):
            proxy.deliver_reply()
            assert reader.receive_outcome() == "success"
        reader.check_code(f"set_lock(ledger, fcntl.F_UNLCK, 0, {RECORD_SIZE})")
        stored = read_file(second / "ledger")
        is_complete = stored == RECORD + b"x" * RECORD_SIZE
        return "both records", "both records" if is_complete else f"{stored.count(0)} zero bytes"


run_scenario(load_record)
