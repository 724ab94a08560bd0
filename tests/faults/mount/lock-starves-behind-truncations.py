#!/usr/bin/env python3
"""While two mounts truncate a file with cached pages, a lock must not wait for a growing backlog.

The truncations continue until the locks return. With --control no page is cached.
"""

import os
import threading

from harness import IS_CONTROL, Deployment, Worker, run_scenario, wait_until, write_file

INITIAL_TRUNCATION_COUNT = 800


def truncate_repeatedly(path, sizes, stop_event):
    descriptor = os.open(path, os.O_RDWR)
    while not stop_event.is_set():
        size = 100 + len(sizes) * 3571 % 9000
        os.ftruncate(descriptor, size)
        sizes.append(size)


def lock_during_truncations():
    with Deployment(disk_mib=200) as deployment:
        first = deployment.start_mount("first", deployment.start_proxy(0.002)[0], "nodelegations")
        second = deployment.start_mount("second", options="nodelegations")
        write_file(second / "ledger", bytes(100))
        paths = [first / "ledger", second / "ledger"]
        lockers = [Worker(deployment) for _ in paths]
        for locker, path in zip(lockers, paths):
            locker.check_code(f"ledger = os.open({path!r}, os.O_RDWR)")
            if not IS_CONTROL:
                locker.check_code("data = read_with_sendfile(ledger, 100)")
        sizes, stop_event = [], threading.Event()
        threads = [
            threading.Thread(target=truncate_repeatedly, args=(path, sizes, stop_event))
            for path in paths
        ]
        for thread in threads:
            thread.start()
        try:
            wait_until(lambda: len(sizes) >= INITIAL_TRUNCATION_COUNT, 90, "the truncations ran")
            code = "result = fcntl.lockf(ledger, fcntl.LOCK_SH)"
            outcomes = [locker.run_code(code) for locker in lockers]
            assert all(thread.is_alive() for thread in threads)
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        return ["success", "success"], outcomes


run_scenario(lock_during_truncations)
