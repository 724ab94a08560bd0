#!/usr/bin/env python3
"""A signal must end a mount's lock call during its revalidation, and leave the locks as they were.

The caller can read a shared file of the group west, which is down. Its OFD lock belongs to a
description that outlives it. With --kill the signal is SIGKILL. With --downgrade the description
has an exclusive lock on a part of the range, and the request is for a shared one. With --control
west runs, and the call waits for another holder.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys

from cluster_harness import IS_CONTROL, run_scenario, wait_until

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
    cluster.open_files = [clerk_rates]  # Its close would wait for west.
    mount_point, _ = cluster.start_mount("mount")
    rates = os.open(mount_point / "west/rates", os.O_RDONLY)
    ledger = os.open(mount_point / "ledger", os.O_RDWR)
    if IS_DOWNGRADE:
        fcntl.fcntl(ledger, fcntl.F_OFD_SETLKW, encode_lock(fcntl.F_WRLCK, 1))
    if IS_CONTROL:
        clerk_lock = clerk_ledger.lock(1, 1)
    else:
        cluster.groups["west"].stop_members()
    request = encode_lock(fcntl.F_RDLCK if IS_DOWNGRADE else fcntl.F_WRLCK, 2)
    command = [sys.executable, "-c", LOCKER_SOURCE, str(ledger), request.hex()]
    locker = cluster.start_process("locker", command, pass_fds=[rates, ledger])
    if IS_CONTROL:
        wait_until(lambda: "ledger" in cluster.root.find_primary().run_admin("waits").stdout)
    else:
        wait_until(lambda: clerk_ledger.test_lock(1, 1))
    locker.send_signal(SIGNAL_NUMBER)
    try:
        exit_status = locker.wait(15)
    except subprocess.TimeoutExpired:
        exit_status = None
    if IS_CONTROL:
        clerk_lock.release()
    template = "exit_status={} is_first_byte_exclusive={} is_second_byte_locked={}"
    expected = template.format(-9 if "--kill" in sys.argv else 3, IS_DOWNGRADE, False)
    actual = template.format(
        exit_status,
        clerk_ledger.test_lock(0, 1, shared=True) is not None,
        clerk_ledger.test_lock(1, 1) is not None,
    )
    return expected == actual, expected, actual


run_scenario(interrupt_lock, ["main", "west"])
