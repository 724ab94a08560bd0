#!/usr/bin/env python3
"""A mount that starts before the system bus never returns its delegations before a suspend.

Its program holds a lock on record 0 while the host sleeps, which SIGSTOP of the mount imitates.
Another client locks record 1. It waits for the lease, and the program loses its lock.

--bus-restart   the bus runs when the mount starts, and restarts afterwards
--control       the bus runs when the mount starts
"""

import fcntl
import os
import signal
import sys
import time

from common import poll_until
from fake_logind import FakeLogind
from harness import IS_CONTROL, Deployment, Worker, run_scenario, set_lock, wait_until

LEASE_SECONDS = 6
RESTARTS_BUS = "--bus-restart" in sys.argv


def check_suspend():
    with Deployment("--lease-seconds", str(LEASE_SECONDS)) as deployment:
        other = deployment.start_mount("other")
        logind = FakeLogind(deployment)
        if IS_CONTROL or RESTARTS_BUS:
            logind.start_bus()
        laptop = deployment.start_mount("laptop")
        if IS_CONTROL or RESTARTS_BUS:
            wait_until(logind.accept_inhibitors)
        if not IS_CONTROL:
            if RESTARTS_BUS:
                logind.stop_bus()
            time.sleep(1)
            logind.start_bus()
        print("has_inhibitor:", poll_until(logind.accept_inhibitors, 15))
        program = Worker(deployment)
        program.check_code(f"ledger = os.open({laptop / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        program.check_code("set_lock(ledger, fcntl.F_WRLCK, 0, 4096)")

        logind.announce_sleep(True)
        laptop.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        set_lock(os.open(other / "ledger", os.O_RDWR), fcntl.F_WRLCK, 4096, 4096)
        has_waited = time.monotonic() - start_time > LEASE_SECONDS / 2
        laptop.process.send_signal(signal.SIGCONT)
        logind.announce_sleep(False)
        outcome = program.run_code("os.pwrite(ledger, b'record', 0)")
        return "has_waited=False write=6", f"has_waited={has_waited} write={outcome}"


run_scenario(check_suspend)
