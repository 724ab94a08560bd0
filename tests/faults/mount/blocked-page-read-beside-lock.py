#!/usr/bin/env python3
"""A page read that waits must neither delay a lock of another file nor leave old data under it.

A proxy withholds a read of a journal's first pages. Another mount changes the journal's last record
and appends one, under a guard file's lock. A process without the journal takes that lock. A third
one, which has read the last record with `sendfile`, reads both. The proxy then delivers the first
read. With --overwrite nothing is appended. With --control no read is withheld.
"""

import os
import struct
import sys

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file
from reply_proxy import ReplyProxy

RECORD_OFFSET = 8 << 20
READ_OPCODE = 25
NEW_DATA = b"new" if "--overwrite" in sys.argv else b"new,appended"
DEFINE_READER = """
def read_cached(offset, size):
    read_end, write_end = os.pipe()
    count = os.sendfile(write_end, journal, offset, size)
    return os.read(read_end, count) if count else b''
"""


def read_under_other_lock():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "guard", b"")
        guard = os.open(other / "guard", os.O_RDWR)
        journal = os.open(other / "journal", os.O_RDWR | os.O_CREAT)
        os.pwrite(journal, b"old", RECORD_OFFSET)
        blocked, locker, reader = (Worker(deployment) for _ in range(3))
        locker.check_code(f"guard = os.open({mount / 'guard'!r}, os.O_RDWR)")
        for worker in (blocked, reader):
            worker.check_code(f"journal = os.open({mount / 'journal'!r}, os.O_RDONLY)")
            worker.check_code(DEFINE_READER)
        assert reader.run_code(f"read_cached({RECORD_OFFSET}, 100)") == "b'old'"
        if not IS_CONTROL:
            pattern = struct.pack(">I", READ_OPCODE)
            proxy.withhold_call(pattern, lambda: blocked.send_code("read_cached(0, 1)"))
        with hold_lock(guard):
            os.pwrite(journal, NEW_DATA, RECORD_OFFSET)
        outcomes = [locker.run_code("set_lock(guard, fcntl.F_WRLCK)", timeout=20)]
        outcomes.append(reader.run_code(f"read_cached({RECORD_OFFSET}, 100)", timeout=20))
        if not IS_CONTROL:
            proxy.deliver_call()
            assert blocked.receive_outcome() == repr(b"\0")
        return ["success", repr(NEW_DATA)], outcomes


run_scenario(read_under_other_lock)
