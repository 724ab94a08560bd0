#!/usr/bin/env python3
"""A signal must end a mount's lock call during its revalidation, and leave the locks as they were.

The caller can read a shared file of the group west, which has grown since the mount was cut off
from west. Its OFD lock belongs to a description that outlives it. With --kill the signal is
SIGKILL. With --downgrade the description has an exclusive lock on a part of the range, and the
request is for a shared one. With --control the mount reaches west, and the call waits for another
holder.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until
from common import poll_until

IS_DOWNGRADE = "--downgrade" in sys.argv
SIGNAL_NUMBER = signal.SIGKILL if "--kill" in sys.argv else signal.SIGUSR1
LOCKER_SOURCE = """
import fcntl, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: os._exit(3))
fcntl.fcntl(int(sys.argv[1]), fcntl.F_OFD_SETLKW, bytes.fromhex(sys.argv[2]))
"""


def encode_lock(lock_type, length):
    return struct.pack("hhqqi", lock_type, 0, 0, length, 0)


def interrupt_lock(cluster):
    cluster.add_volume("/west", "west")
    clerk_ledger, clerk_rates = (
        cluster.connect_client(delegations=False).open(path, "x+")
        for path in ("/ledger", "/west/rates")
    )
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    rates = os.open(mount_point / "west/rates", os.O_RDONLY)
    ledger = os.open(mount_point / "ledger", os.O_RDWR)

    def start_locker():
        if IS_DOWNGRADE:
            fcntl.fcntl(ledger, fcntl.F_OFD_SETLKW, encode_lock(fcntl.F_WRLCK, 1))
        if not IS_CONTROL:
            drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
            clerk_rates.append(b"entry")
        request = encode_lock(fcntl.F_RDLCK if IS_DOWNGRADE else fcntl.F_WRLCK, 2)
        command = [sys.executable, "-c", LOCKER_SOURCE, str(ledger), request.hex()]
        return cluster.start_process("locker", command, pass_fds=[rates, ledger])

    def start_revalidation():
        """Returns None if this process missed the 3 s for which the mount keeps the grant."""
        locker = start_locker()
        if poll_until(lambda: clerk_ledger.test_lock(1, 1), 20):
            return locker
        restore_packets()
        assert locker.wait(60) == 0
        fcntl.fcntl(ledger, fcntl.F_OFD_SETLK, encode_lock(fcntl.F_UNLCK, 2))
        return None

    if IS_CONTROL:
        clerk_lock = clerk_ledger.lock(1, 1)
        locker = start_locker()
        wait_until(lambda: "ledger" in cluster.root.find_primary().run_admin("waits").stdout)
    else:
        locker = wait_until(start_revalidation, 60)
    locker.send_signal(SIGNAL_NUMBER)
    try:
        exit_status = locker.wait(8)
    except subprocess.TimeoutExpired:
        exit_status = None
    if IS_CONTROL:
        clerk_lock.release()
    template = "exit_status={} is_first_byte_exclusive={} is_second_byte_locked={}"
    expected = template.format(-9 if "--kill" in sys.argv else 3, IS_DOWNGRADE, False)

    def describe_locks():
        return template.format(
            exit_status,
            clerk_ledger.test_lock(0, 1, shared=True) is not None,
            clerk_ledger.test_lock(1, 1) is not None,
        )

    if (actual := describe_locks()) != expected:
        return False, expected, actual
    if not IS_CONTROL:
        restore_packets()
    os.pread(rates, 5, 0)  # Returns once the mount reaches west again.
    poll_until(lambda: describe_locks() != expected, 2)
    actual = describe_locks()
    return expected == actual, expected, f"{actual} after the return of west"


run_scenario(interrupt_lock, ["main", "west"])
