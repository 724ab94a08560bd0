#!/usr/bin/env python3
"""A lock must bring the file's current size while other processes call fallocate without a pause.

The kernel ignores all sizes during those calls. With --control they end before the append.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file


def copy_under_lock():
    with Deployment(disk_mib=200) as deployment:
        first = deployment.start_mount("first", deployment.start_proxy(0.002)[0], "nodelegations")
        second = deployment.start_mount("second", options="nodelegations")
        write_file(second / "ledger", b"first,")
        appender = os.open(second / "ledger", os.O_WRONLY | os.O_APPEND)
        reader, *allocators = [Worker(deployment) for _ in range(3)]
        for worker in (reader, *allocators):
            worker.check_code(f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR)")
        for allocator in allocators:
            allocator.check_code(f"deadline = time.monotonic() + {1 if IS_CONTROL else 30}")
            allocator.send_code(
                "while time.monotonic() < deadline: os.posix_fallocate(ledger, 0, 1)"
            )
            if IS_CONTROL:
                assert allocator.receive_outcome() == "success"
        with hold_lock(appender, 6):
            os.write(appender, b"second")
        code = "set_lock(ledger, fcntl.F_RDLCK, 6) or read_with_sendfile(ledger, 100)"
        return "b'first,second'", reader.run_code(code, timeout=60)


run_scenario(copy_under_lock)
