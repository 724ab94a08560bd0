#!/usr/bin/env python3
"""While a mount writes back a mapping, appends of another mount keep waiting for the 1 s timeout.

Two mounts that both write back thus wait for each other. A proxy withholds the write-back's reply.
A busy host may cause a few such waits. With --control the reply arrives before the appends.
"""

import os
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

APPEND_COUNT = 20
MAX_STALL_COUNT = 4


def measure_append(descriptor):
    time.sleep(0.03)  # Between a timeout and the acknowledgement, no writer waits.
    start_time = time.monotonic()
    os.write(descriptor, b"record")
    return time.monotonic() - start_time


def append_during_write_back():
    with Deployment(disk_mib=200, shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port, "nodelegations")
        second = deployment.start_mount("second", options="nodelegations")
        write_file(second / "ledger", bytes(8192))
        appender = os.open(second / "ledger", os.O_WRONLY | os.O_APPEND)
        storer = Worker(deployment)
        storer.check_code(f"mapping = mmap.mmap(os.open({first / 'ledger'!r}, os.O_RDWR), 0)")
        proxy.withhold_reply(
            b"stored", lambda: storer.send_code("mapping[:6] = b'stored'; mapping.flush()")
        )
        if IS_CONTROL:
            proxy.deliver_reply()
        stall_count = sum(measure_append(appender) > 0.9 for _ in range(APPEND_COUNT))
        if not IS_CONTROL:
            proxy.deliver_reply()
        assert storer.receive_outcome() == "success"
        expected = f"at most {MAX_STALL_COUNT} stalls"
        return expected, expected if stall_count <= MAX_STALL_COUNT else f"{stall_count} stalls"


run_scenario(append_during_write_back)
