#!/usr/bin/env python3
"""Data must survive a crash of the server's host once syncfs has succeeded on its mount.

With --control the program calls fsync instead.
"""

import ctypes
import os

from harness import IS_CONTROL, Deployment, read_file, run_scenario, write_file

ATTEMPT_COUNT = 3  # The server can have logged the write before it is killed.


def crash_after_sync():
    libc = ctypes.CDLL(None)
    sync_descriptor = libc.fsync if IS_CONTROL else libc.syncfs
    with Deployment("--lease-seconds", "3") as deployment:
        mount = deployment.start_mount("first")
        write_file(mount / "ledger", b"old")
        descriptor = os.open(mount / "ledger", os.O_RDWR)
        os.write(descriptor, b"new")
        assert sync_descriptor(descriptor) == 0
        deployment.server.kill()
        mount.process.kill()
        deployment.kill_server()
        deployment.start_server()
        return read_file(deployment.start_mount("second") / "ledger")


def check_synced_data():
    results = (crash_after_sync() for _ in range(ATTEMPT_COUNT))
    return b"new", next((contents for contents in results if contents != b"new"), b"new")


run_scenario(check_synced_data)
