#!/usr/bin/env python3
"""While a mount writes back a mapping, each append of another mount waits for the 1 s timeout.

Two mounts that both write back thus wait for each other. A proxy withholds the write-back's reply.
One append of under 0.5 s, after the first, is enough. With --control the reply arrives before them.
"""

import os
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

APPEND_COUNT = 10


def measure_append(descriptor):
    start_time = time.monotonic()
    os.write(descriptor, b"record")
    return time.monotonic() - start_time


def append_during_write_back():
    with Deployment(disk_mib=200) as deployment:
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
        measure_append(appender)
        is_stalled = all(measure_append(appender) > 0.5 for _ in range(APPEND_COUNT))
        if not IS_CONTROL:
            proxy.deliver_reply()
        assert storer.receive_outcome() == "success"
        return "no stall", "every append stalls" if is_stalled else "no stall"


run_scenario(append_during_write_back)
