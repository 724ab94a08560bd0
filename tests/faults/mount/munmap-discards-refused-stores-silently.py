#!/usr/bin/env python3
"""An unlock must fail if stores under its lock were refused and then discarded at munmap.

The holder has closed its descriptor after mmap, as is usual in C. It stores while the disk is full,
unmaps the ledger, and unlocks job.lock. With --control it keeps the descriptor open.
"""

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file

# The mmap module would keep a duplicate of the descriptor.
MAPPING_SOURCE = """
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
protection = mmap.PROT_READ | mmap.PROT_WRITE
address = libc.mmap(None, 4096, protection, mmap.MAP_SHARED, ledger, ctypes.c_long(0))
"""


def unlock_after_munmap():
    with Deployment(disk_mib=200, shared_mappings=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"old")
        holder = Worker(deployment)
        holder.check_code(
            f"os.chdir({first.path!r}); guard = os.open('job.lock', os.O_RDWR | os.O_CREAT)\n"
            "set_lock(guard, fcntl.F_WRLCK); ledger = os.open('ledger', os.O_RDWR)"
            + MAPPING_SOURCE
        )
        if not IS_CONTROL:
            holder.check_code("os.close(ledger)")
        deployment.fill_disk(second)
        holder.check_code(
            "ctypes.memmove(address, b'new', 3)\n"
            "assert libc.munmap(ctypes.c_void_p(address), 4096) == 0"
        )
        outcome = holder.run_code("set_lock(guard, fcntl.F_UNLCK); os.close(guard)")
        deployment.free_disk(second)
        content = read_file(second / "ledger")
        expected = (outcome, content) if outcome in ("ENOSPC", "EIO") else ("success", b"new")
        return expected, (outcome, content)


run_scenario(unlock_after_munmap)
