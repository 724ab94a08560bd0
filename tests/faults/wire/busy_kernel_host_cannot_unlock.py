#!/usr/bin/env python3
"""A kernel client's unlock waits for as long as other programs keep its session slots busy.

Three programs on Linux 6.12 repeat direct writes of 256 requests each, to files of their own. The
server cannot tell whether the host's queue has a killed program's change, so it postpones the
unlock of an unrelated file. With --control each write has 16 requests.
"""

from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest

LEASE_SECONDS = 10
GUEST_STATEMENTS = """
import fcntl, mmap, time
from concurrent.futures import ThreadPoolExecutor, wait

def repeat_write(name, size):
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    data = mmap.mmap(-1, size)
    while True:
        os.pwrite(descriptor, data, 0)
        write_times.append(time.monotonic())

def measure_unlock(size, timeout):
    guard = os.open("guard", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(guard, fcntl.LOCK_EX)
    for name in ("first", "second", "third"):
        pool.submit(repeat_write, name, size)
    while len(write_times) < 3:
        time.sleep(0.1)
    start_time = time.monotonic()
    wait([pool.submit(fcntl.lockf, guard, fcntl.LOCK_UN)], timeout)
    return time.monotonic() - start_time, sum(end_time > start_time for end_time in write_times)

pool, write_times = ThreadPoolExecutor(4), []
"""


def check_unlock() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash", lease_seconds=LEASE_SECONDS) as server:
        guest = KernelGuest(server)
        guest.mount_server(server.port, "vers=4.2,write=wait,noac,wsize=4096")
        guest.check_code(GUEST_STATEMENTS)
        size = 4096 * (16 if IS_CONTROL else 256)
        seconds, write_count = guest.run_code(f"measure_unlock({size}, {2 * LEASE_SECONDS})")
        return (
            seconds < LEASE_SECONDS,
            f"the unlock returns within {LEASE_SECONDS} s",
            f"it has waited {seconds:.1f} s, in which write_count={write_count}",
        )


run_scenario(check_unlock, timeout=115)
