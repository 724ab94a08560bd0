#!/usr/bin/env python3
"""Data that pread places in a shared mapping must reach the server before the unlock returns.

A proxy withholds the read's reply while a second process locks, writes and unlocks another record,
on the same mount or, with --other-mount, on another. That drops the page that the read has pinned.
With --other-source the read is through another mount than the mapping's. With --control it is into
private memory. One thread reads several records, because the mount treats its first read specially.
During each read, another process also opens the ledger with --open, and maps it with --mmap.
"""

import mmap
import os
import sys

from harness import IS_CONTROL, Deployment, Worker, hold_lock, read_file, run_scenario, write_file
from reply_proxy import ReplyProxy

RECORD_SIZE = 4096
RECORDS = [b"record %d" % index * (RECORD_SIZE // 8) for index in range(4)]


def load_record():
    with Deployment(shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        first, second = (deployment.start_mount(name, proxy.port) for name in ("first", "second"))
        source_mount, other_mount = first, second
        if "--other-source" in sys.argv:
            source_mount, other_mount = second, first
        last_offset = len(RECORDS) * RECORD_SIZE
        write_file(first / "ledger", bytes(last_offset + RECORD_SIZE))
        writer = os.open((second if "--other-mount" in sys.argv else first) / "ledger", os.O_RDWR)
        locker = os.open(first / "ledger", os.O_RDWR)
        reader = Worker(deployment)
        reader.check_code(
            f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR);"
            f"mapping = memoryview(mmap.mmap(ledger, {last_offset}))"
        )
        for index, record in enumerate(RECORDS):
            offset = index * RECORD_SIZE
            write_file(other_mount / f"source-{index}", bytes(offset) + record)
            reader.check_code(
                f"source = os.open({source_mount / f'source-{index}'!r}, os.O_RDONLY);"
                f"record = mapping[{offset}:{offset + RECORD_SIZE}];"
                f"set_lock(ledger, fcntl.F_WRLCK, {offset}, {RECORD_SIZE})"
            )
            code = (
                f"record[:] = os.pread(source, {RECORD_SIZE}, {offset})"
                if IS_CONTROL
                else f"assert os.preadv(source, [record], {offset}) == {RECORD_SIZE}"
            )
            proxy.withhold_reply(record, lambda: reader.send_code(code))
            if "--open" in sys.argv:
                os.close(os.open(first / "ledger", os.O_RDWR))
            if "--mmap" in sys.argv:
                mmap.mmap(locker, last_offset).close()
            with hold_lock(writer, last_offset, RECORD_SIZE):
                os.pwrite(writer, b"x" * RECORD_SIZE, last_offset)
            # A grant waits for the drop that another mount's write has begun.
            with hold_lock(locker, last_offset, RECORD_SIZE):
                proxy.deliver_reply()
                assert reader.receive_outcome() == "success"
            reader.check_code(f"set_lock(ledger, fcntl.F_UNLCK, {offset}, {RECORD_SIZE})")
        stored = read_file(second / "ledger")
        is_complete = stored == b"".join(RECORDS) + b"x" * RECORD_SIZE
        return "all records", "all records" if is_complete else f"{stored.count(0)} zero bytes"


run_scenario(load_record)
