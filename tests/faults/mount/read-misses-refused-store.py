#!/usr/bin/env python3
"""A pread after a store into a mapping must return that store or fail, also on a full disk.

The store lands later, and no call reports an error. With --control the disk is not full.
"""

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file


def read_own_store():
    with Deployment(disk_mib=200, shared_mappings=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"old")
        holder = Worker(deployment)
        holder.check_code(
            f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR); set_lock(ledger, fcntl.F_WRLCK)\n"
            "mapping = mmap.mmap(ledger, 0)"
        )
        if not IS_CONTROL:
            deployment.fill_disk(second)
        holder.check_code("mapping[:] = b'new'")
        outcome = holder.run_code("os.pread(ledger, 3, 0).decode()")
        if not IS_CONTROL:
            deployment.free_disk(second)
        holder.check_code("set_lock(ledger, fcntl.F_UNLCK)")
        content = read_file(second / "ledger").decode()
        return (outcome if outcome in ("ENOSPC", "EIO") else "new", "new"), (outcome, content)


run_scenario(read_own_store)
