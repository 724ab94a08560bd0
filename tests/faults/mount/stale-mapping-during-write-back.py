#!/usr/bin/env python3
"""A mapping must show another client's write while its mount writes back another file.

The mount takes 0.7 s to drop pages, and a proxy withholds the write-back's reply. A write that took
0.5 s or longer is not counted. With --same-file the write-back is of the mapped file's first page.
With --control its reply arrives before the write.
"""

import os
import sys
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

RECORD_OFFSET = 4096


def read_during_write_back():
    with Deployment(shared_mappings=True) as deployment:
        library = deployment.compile_program("delay_invalidation.cpp", "-shared", "-fPIC")
        proxy = ReplyProxy(deployment.port)
        prefix = ("env", f"LD_PRELOAD={library}")
        first = deployment.start_mount("first", proxy.port, "nodelegations", prefix)
        second = deployment.start_mount("second", options="nodelegations")
        for name in ("ledger", "index"):
            write_file(second / name, bytes(RECORD_OFFSET) + b"old")
        writer = os.open(second / "ledger", os.O_WRONLY)
        stored_path = first / ("ledger" if "--same-file" in sys.argv else "index")
        storer, reader = Worker(deployment), Worker(deployment)
        storer.check_code(f"mapping = mmap.mmap(os.open({stored_path!r}, os.O_RDWR), 0)")
        reader.check_code(f"ledger = os.open({first / 'ledger'!r}, os.O_RDONLY)")
        reader.check_code("mapping = mmap.mmap(ledger, 0, prot=mmap.PROT_READ)")
        assert reader.run_code("mapping[-3:]") == "b'old'"
        proxy.withhold_reply(
            b"stored", lambda: storer.send_code("mapping[:6] = b'stored'; mapping.flush()")
        )
        if IS_CONTROL:
            proxy.deliver_reply()
            assert storer.receive_outcome() == "success"
        start_time = time.monotonic()
        os.pwrite(writer, b"new", RECORD_OFFSET)
        is_counted = time.monotonic() - start_time < 0.5
        shown = reader.run_code("mapping[-3:]", timeout=1) if is_counted else "b'new'"
        if not IS_CONTROL:
            proxy.deliver_reply()
            assert storer.receive_outcome() == "success"
        return "b'new'", reader.receive_outcome() if shown == "timeout" else shown


run_scenario(read_during_write_back)
