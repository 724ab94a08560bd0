#!/usr/bin/env python3
"""A kernel client's unlock waits for as long as other programs keep its session slots busy.

Three programs on Linux 6.12 repeat direct writes of 256 requests each, to files of their own. The
server cannot tell whether the host's queue has a killed program's change, so it postpones the
unlock of an unrelated file. With --read they read instead. With --many-programs there are 128
programs with 4 requests each. With --hundreds there are 400 with 2 each, which with --stat call
`fstat` instead. With --control three programs have 16 requests each.
"""

import sys

from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest

LEASE_SECONDS = 10
GUEST_STATEMENTS = """
import fcntl, mmap, time
from concurrent.futures import ThreadPoolExecutor, wait

def repeat_call(call, name, size):
    descriptor = os.open(name, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(descriptor, size)
    data = mmap.mmap(-1, size)
    while True:
        call(descriptor, [data], 0)
        end_times.append(time.monotonic())

def measure_unlock(call, program_count, size, timeout):
    guard = os.open("guard", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(guard, fcntl.LOCK_EX)
    for index in range(program_count):
        pool.submit(repeat_call, call, str(index), size)
    while len(end_times) < 3 * program_count:
        time.sleep(0.1)
    start_time = time.monotonic()
    wait([pool.submit(fcntl.lockf, guard, fcntl.LOCK_UN)], timeout)
    return time.monotonic() - start_time, sum(end_time > start_time for end_time in end_times)

pool, end_times = ThreadPoolExecutor(512), []
"""


def check_unlock() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash", lease_seconds=LEASE_SECONDS) as server:
        guest = KernelGuest(server)
        guest.mount_server(server.port, "vers=4.2,write=wait,noac,rsize=4096,wsize=4096")
        guest.check_code(GUEST_STATEMENTS)
        program_count, request_count = (128, 4) if "--many-programs" in sys.argv else (3, 256)
        if "--hundreds" in sys.argv:
            program_count, request_count = 400, 2
        if IS_CONTROL:
            program_count, request_count = 3, 16
        call = "os.preadv" if "--read" in sys.argv else "os.pwritev"
        if "--stat" in sys.argv:
            call = "lambda descriptor, *_: os.fstat(descriptor)"
        arguments = f"{call}, {program_count}, {4096 * request_count}, {2 * LEASE_SECONDS}"
        seconds, call_count = guest.run_code(f"measure_unlock({arguments})")
        return (
            seconds < LEASE_SECONDS,
            f"the unlock returns within {LEASE_SECONDS} s",
            f"it has waited {seconds:.1f} s, in which call_count={call_count}",
        )


run_scenario(check_unlock, timeout=115)
