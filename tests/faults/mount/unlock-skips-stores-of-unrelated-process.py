#!/usr/bin/env python3
"""An unlock does not write back what an unrelated process stored into a mapping under the lock.

With --control that process calls msync. With --blocked the write-back waits for a stopped client
that has yet to reclaim the file after a server restart. The unlock may then time out, and is
repeated.
"""

import fcntl
import os
import signal
import sys

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, set_lock, write_file

IS_BLOCKED = "--blocked" in sys.argv


def read_after_unlock():
    server_options = ("--lease-seconds", "10") if IS_BLOCKED else ()
    with Deployment(*server_options, shared_mappings=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"old".ljust(4096))
        write_file(first / "guard", b"")
        if IS_BLOCKED:
            third, absent_reader = deployment.start_mount("third"), Worker(deployment)
            absent_reader.check_code(f"ledger = os.open({third / 'ledger'!r}, os.O_RDWR)")
            ledger = os.open(second / "ledger", os.O_RDWR)
            # It lets the next holder read during the grace period.
            set_lock(ledger, fcntl.F_RDLCK)
        locker, writer = Worker(deployment), Worker(deployment)
        locker.check_code(f"guard = os.open({first / 'guard'!r}, os.O_RDWR)")
        locker.check_code("set_lock(guard, fcntl.F_WRLCK)")
        writer.check_code(f"mapping = mmap.mmap(os.open({first / 'ledger'!r}, os.O_RDWR), 4096)")
        writer.check_code("mapping[:3] = b'new'")
        if IS_BLOCKED:
            third.process.send_signal(signal.SIGSTOP)
            os.waitpid(third.process.pid, os.WUNTRACED)
            deployment.kill_server()
            deployment.start_server()
        if IS_CONTROL:
            writer.check_code("mapping.flush()")
        outcomes = (locker.run_code("set_lock(guard, fcntl.F_UNLCK)") for _ in range(10))
        outcome = next(outcome for outcome in outcomes if outcome != "ETIMEDOUT" or not IS_BLOCKED)
        assert outcome == "success", f"the unlock's outcome={outcome}"
        with open(second / "guard", "r+") as guard, hold_lock(guard):
            if not IS_BLOCKED:
                ledger = os.open(second / "ledger", os.O_RDONLY)
            return b"new", os.pread(ledger, 3, 0)


run_scenario(read_after_unlock)
