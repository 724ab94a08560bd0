#!/usr/bin/env python3
"""A mapping of a byte that always exists gets SIGBUS while two mounts truncate the file.

The short page read and the local `ftruncate` wait for each other until the read fails.
"""

from harness import Deployment, Worker, run_scenario, write_file

LOOP_CODE = """
import random, time
def repeat_call(call):
    end_time = time.monotonic() + 4
    while time.monotonic() < end_time:
        call()
def check_first_byte():
    assert mmap.mmap(descriptor, 8, mmap.MAP_PRIVATE, mmap.PROT_READ)[0] == ord("x")
descriptor = os.open({path!r}, os.O_RDWR)
"""


def read_beside_truncations():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("a"), deployment.start_mount("b")
        write_file(mount / "spool", b"x" * 1000)
        calls = [
            (mount / "spool", "check_first_byte()"),
            (mount / "spool", "os.ftruncate(descriptor, random.randrange(9, 50000))"),
            (other / "spool", "os.ftruncate(descriptor, 8)"),
        ]
        workers = [Worker(deployment) for _ in calls]
        for worker, (path, _) in zip(workers, calls):
            worker.check_code(LOOP_CODE.format(path=path))
        for worker, (_, call) in zip(workers, calls):
            worker.send_code(f"repeat_call(lambda: {call})")
        return ["success"] * len(calls), [worker.receive_outcome(70) for worker in workers]


run_scenario(read_beside_truncations)
