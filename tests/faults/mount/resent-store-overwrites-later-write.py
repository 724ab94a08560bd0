#!/usr/bin/env python3
"""The resend of a refused store must not overwrite a later, acknowledged pwrite.

The disk is full when a lock holder's store is written back. After space is freed, the holder
overwrites those bytes with pwrite. While that call is in flight, another process on the mount
unlocks an unrelated file. With --control it unlocks after the pwrite has returned.
"""

import os
import signal

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file

UNLOCK = "set_lock(guard, fcntl.F_UNLCK)"


def overwrite_refused_store():
    with Deployment(disk_mib=200, shared_mappings=True) as deployment:
        port, proxy = deployment.start_proxy()
        first, second = deployment.start_mount("first", port), deployment.start_mount("second")
        write_file(first / "ledger", b"initial")
        holder, bystander = Worker(deployment), Worker(deployment)
        holder.check_code(
            f"guard = os.open({first / 'ledger'!r}, os.O_RDWR); set_lock(guard, fcntl.F_WRLCK)\n"
            "mapping = mmap.mmap(guard, 0)"
        )
        bystander.check_code(
            f"guard = os.open({first / 'other'!r}, os.O_RDWR | os.O_CREAT)\n"
            "set_lock(guard, fcntl.F_WRLCK)"
        )
        deployment.fill_disk(second)
        assert holder.run_code("mapping[:] = b'EARLIER'; mapping.flush()") == "ENOSPC"
        deployment.free_disk(second)
        proxy.send_signal(signal.SIGSTOP)
        os.waitpid(proxy.pid, os.WUNTRACED)
        assert holder.run_code("_ = os.pwrite(guard, b'current', 0)", 0.5) == "timeout"
        if not IS_CONTROL:
            bystander.run_code(UNLOCK, 0.5)
        proxy.send_signal(signal.SIGCONT)
        assert holder.receive_outcome() == "success"
        if IS_CONTROL:
            bystander.check_code(UNLOCK)
        holder.check_code(f"os.fsync(guard); {UNLOCK}")
        return b"current", read_file(second / "ledger")


run_scenario(overwrite_refused_store)
