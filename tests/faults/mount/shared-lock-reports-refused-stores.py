#!/usr/bin/env python3
"""A shared lock that downgrades nothing must not report another process's refused stores.

The writer's stores are refused on a full disk, and discarded at its close. A reader with a
read-write descriptor locks a record before and after that. Only its next fsync reports the loss.
"""

from harness import Deployment, Worker, run_scenario, write_file

LOCK_CALLS = ("set_lock(ledger, fcntl.F_RDLCK, 100, 1)", "fcntl.flock(other, fcntl.LOCK_SH)")


def lock_beside_refused_stores():
    with Deployment(disk_mib=200, shared_mappings=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"old")
        write_file(first / "other", b"")
        reader, writer = Worker(deployment), Worker(deployment)
        for worker in (reader, writer):
            worker.check_code(f"os.chdir({first.path!r}); ledger = os.open('ledger', os.O_RDWR)")
        reader.check_code("other = os.open('other', os.O_RDONLY)")
        writer.check_code("set_lock(ledger, fcntl.F_WRLCK, 0, 3); mapping = mmap.mmap(ledger, 3)")
        deployment.fill_disk(second)
        writer.check_code("mapping[:] = b'new'")
        assert writer.run_code("mapping.flush()") == "ENOSPC"
        outcomes = [reader.run_code(call) for call in LOCK_CALLS]
        writer.run_code("mapping.close()")
        writer.run_code("os.close(ledger)")
        outcomes += [reader.run_code(call) for call in LOCK_CALLS]
        return (["success"] * 4, "EIO"), (outcomes, reader.run_code("os.fsync(ledger)"))


run_scenario(lock_beside_refused_stores)
