#!/usr/bin/env python3
"""A lock holder must not read what a revoked process on its mount stores into an old mapping.

After the revocation, the holder locks the ledger through a new read-only descriptor and maps it.
The revoked process's mapping must not share that page. With --control that process
stores nothing. With --untouched it has not accessed its mapping before.
"""

import os
import signal
import sys

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    hold_lock,
    run_scenario,
    wait_until,
    write_file,
)


def read_after_revocation():
    with Deployment("--lease-seconds", "3", shared_mappings=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"initial")
        revoked, holder = Worker(deployment), Worker(deployment)
        revoked.check_code(
            f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR); set_lock(ledger, fcntl.F_WRLCK)\n"
            "mapping = mmap.mmap(ledger, 0)"
        )
        if "--untouched" not in sys.argv:
            revoked.check_code("_ = mapping[0]")
        first.process.send_signal(signal.SIGSTOP)
        ledger = os.open(second / "ledger", os.O_RDWR | os.O_SYNC)
        with hold_lock(ledger):
            os.write(ledger, b"current")
        first.process.send_signal(signal.SIGCONT)
        wait_until(lambda: revoked.run_code("os.pread(ledger, 1, 0)") == "EIO", 10, "the loss")
        holder.check_code(
            f"ledger = os.open({first / 'ledger'!r}, os.O_RDONLY)\n"
            "set_lock(ledger, fcntl.F_RDLCK); mapping = mmap.mmap(ledger, 0, prot=mmap.PROT_READ)"
        )
        if (outcome := holder.run_code("mapping[:].decode()")) != "current":
            return "current", outcome
        if not IS_CONTROL:
            print("the revoked store:", revoked.run_code("mapping[:] = b'revoked'"))
        return "current", holder.run_code("mapping[:].decode()")


run_scenario(read_after_revocation)
