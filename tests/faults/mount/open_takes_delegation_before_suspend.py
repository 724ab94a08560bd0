#!/usr/bin/env python3
"""After the mount has prepared for a suspend, its opens still request delegations.

A program holds a lock in one file. Between logind's announcement and the sleep, which SIGSTOP of
the mount imitates, another program opens a second file for writing. The round trip is 0.4 s, and
the host sleeps before the reply. Another client then locks the second file, in which the host has
no lock. It waits for the lease, and the first program loses its lock.

--before-announcement   the open is already on its way at the announcement
--control               the open is read-only
"""

import fcntl
import os
import signal
import sys
import time

from fake_logind import FakeLogind
from harness import IS_CONTROL, Deployment, Worker, run_scenario, set_lock, wait_until, write_file

LEASE_SECONDS = 8
OPENS_FIRST = "--before-announcement" in sys.argv


def check_suspend():
    with Deployment("--lease-seconds", str(LEASE_SECONDS)) as deployment:
        other = deployment.start_mount("other")
        write_file(other / "ledger", b"")
        write_file(other / "notes", b"")
        logind = FakeLogind(deployment)
        logind.start_bus()
        port, _ = deployment.start_proxy(0.2)
        laptop = deployment.start_mount("laptop", port)
        wait_until(logind.accept_inhibitors)
        holder, opener = Worker(deployment), Worker(deployment)
        # With another user, the ledger has no delegation whose return would delay the sleep.
        ledger = os.open(other / "ledger", os.O_RDWR)
        set_lock(ledger, fcntl.F_WRLCK, 4096, 4096)
        holder.check_code(f"ledger = os.open({laptop / 'ledger'!r}, os.O_RDWR)")
        holder.check_code("set_lock(ledger, fcntl.F_WRLCK, 0, 4096)")

        def count_open_files():
            rows = deployment.run_admin("clients").stdout.splitlines()
            row = next(row for row in rows if row.endswith(f"pid {laptop.process.pid}"))
            return int(row.partition("rangefs ")[2].split()[1])

        if not OPENS_FIRST:
            logind.announce_sleep(True)
        access = os.O_RDONLY if IS_CONTROL else os.O_RDWR
        opener.send_code(f"notes = os.open({laptop / 'notes'!r}, {access})")
        wait_until(lambda: count_open_files() == 2)
        if OPENS_FIRST:
            logind.announce_sleep(True)
        laptop.process.send_signal(signal.SIGSTOP)

        start_time = time.monotonic()
        set_lock(os.open(other / "notes", os.O_RDWR), fcntl.F_WRLCK, 0, 4096)
        has_waited = time.monotonic() - start_time > LEASE_SECONDS / 2
        laptop.process.send_signal(signal.SIGCONT)
        logind.announce_sleep(False)
        outcome = holder.run_code("os.pwrite(ledger, b'record', 0)")
        return "has_waited=False write=6", f"has_waited={has_waited} write={outcome}"


run_scenario(check_suspend)
