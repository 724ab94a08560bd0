#!/usr/bin/env python3
"""A page read and an `ftruncate` wait for each other for 16 s, and so does each lock on the mount.

One process extends a file with `ftruncate`, another reads it with `sendfile`, and another client
truncates it. The mount withholds the short page read until the kernel has the lower size. The
kernel takes no size until the local `ftruncate` ends, which waits for that page. A third process
locks an unrelated file. With --control the reader uses `pread`.
With --mapping it reads the first byte, which always exists, through a mapping, and gets SIGBUS.
With --writers nobody reads pages, and each mount has four processes that truncate: the lock and an
`open` then wait for one call after another. Its control has no such process on the other mount.
"""

import sys

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

RUN_SECONDS = 20 if "--writers" in sys.argv else 8
MAX_CALL_SECONDS = 3
LOOP_CODE = """
import random, time
def measure_max_seconds(call):
    end_time, max_seconds = time.monotonic() + {seconds}, 0
    while (start_time := time.monotonic()) < end_time:
        call()
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds
def lock_and_unlock():
    with hold_lock(descriptor):
        time.sleep(0.01)
descriptor = os.open({path!r}, os.O_RDWR)
"""
RESIZE_CALL = "os.ftruncate(descriptor, random.randrange(9, 50000))"


def get_read_call(path):
    if "--writers" in sys.argv:
        return f"os.close(os.open({path!r}, os.O_RDONLY))"
    if IS_CONTROL:
        return "os.pread(descriptor, 60000, 0)"
    if "--mapping" in sys.argv:
        return "mmap.mmap(descriptor, 8, mmap.MAP_PRIVATE, mmap.PROT_READ)[0]"
    return "read_with_sendfile(descriptor, 60000)"


def find_stalled_calls():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("mount"), deployment.start_mount("other")
        write_file(mount / "spool", b"x" * 1000)
        write_file(mount / "ledger", b"x")
        calls = {
            "ftruncate": (mount / "spool", RESIZE_CALL),
            "read": (mount / "spool", get_read_call(mount / "spool")),
            "unrelated lock": (mount / "ledger", "lock_and_unlock()"),
            "remote ftruncate": (other / "spool", "os.ftruncate(descriptor, 8)"),
        }
        if "--writers" in sys.argv:
            del calls["remote ftruncate"]
            calls |= {f"local {index}": (mount / "spool", RESIZE_CALL) for index in range(3)}
            if not IS_CONTROL:
                calls |= {f"remote {index}": (other / "spool", RESIZE_CALL) for index in range(4)}
        workers = {name: Worker(deployment) for name in calls}
        for name, (path, _) in calls.items():
            workers[name].check_code(LOOP_CODE.format(seconds=RUN_SECONDS, path=path))
        for name, (_, call) in calls.items():
            workers[name].send_code(f"measure_max_seconds(lambda: {call})")
        outcomes = {name: worker.receive_outcome(70) for name, worker in workers.items()}
        print("longest call in seconds:", outcomes)
        return [], [
            name
            for name, outcome in outcomes.items()
            if not outcome[0].isdigit() or float(outcome) > MAX_CALL_SECONDS
        ]


run_scenario(find_stalled_calls)
