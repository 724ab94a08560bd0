#!/usr/bin/env python3
"""A lock that is granted during another process's fallocate must bring the file's current size.

The kernel ignores all sizes during that call, whose reply a proxy withholds. Meanwhile the second
mount appends under the lock. With --control the reply arrives before the append.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file
from reply_proxy import ReplyProxy

ALLOCATE_RESULT = (59).to_bytes(4, "big") + bytes(4)


def copy_under_lock():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port, options="nodelegations")
        second = deployment.start_mount("second", options="nodelegations")
        write_file(second / "ledger", b"first,")
        appender = os.open(second / "ledger", os.O_WRONLY | os.O_APPEND)
        allocator, reader = Worker(deployment), Worker(deployment)
        for worker in (allocator, reader):
            worker.check_code(f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR)")
        proxy.withhold_reply(
            ALLOCATE_RESULT, lambda: allocator.send_code("os.posix_fallocate(ledger, 0, 1)")
        )

        def finish_allocation():
            proxy.deliver_reply()
            assert allocator.receive_outcome() == "success"

        if IS_CONTROL:
            finish_allocation()
        with hold_lock(appender, 6):
            os.write(appender, b"second")
        reader.send_code("set_lock(ledger, fcntl.F_RDLCK, 6) or read_with_sendfile(ledger, 100)")
        outcome = reader.receive_outcome(timeout=3)
        if not IS_CONTROL:
            finish_allocation()
        return "b'first,second'", reader.receive_outcome() if outcome == "timeout" else outcome


run_scenario(copy_under_lock)
