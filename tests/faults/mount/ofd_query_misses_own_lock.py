#!/usr/bin/env python3
"""F_OFD_GETLK with F_UNLCK reports the locks of others instead of the description's own.

The expected results are those of a local file.
"""

import fcntl
import os
import struct

from harness import Deployment, run_scenario, set_lock

FLOCK = struct.Struct("hhqqi4x")


def query_own_locks(path):
    own, other = (os.open(path, os.O_RDWR | os.O_CREAT) for _ in range(2))
    for descriptor, lock_type, offset, length in (
        (own, fcntl.F_WRLCK, 10, 40),
        (own, fcntl.F_RDLCK, 20, 10),
        (own, fcntl.F_UNLCK, 40, 5),
        (own, fcntl.F_RDLCK, 100, 0),
        (other, fcntl.F_WRLCK, 60, 10),
    ):
        set_lock(descriptor, lock_type, offset, length, fcntl.F_OFD_SETLK)
    results = []
    for offset, length in (0, 0), (0, 5), (15, 10), (25, 10), (35, 1), (42, 5), (60, 5), (200, 1):
        query = FLOCK.pack(fcntl.F_UNLCK, os.SEEK_SET, offset, length, 0)
        lock_type, _, *extent, _ = FLOCK.unpack(fcntl.fcntl(own, fcntl.F_OFD_GETLK, query))
        results.append(None if lock_type == fcntl.F_UNLCK else (lock_type, *extent))
    os.close(own)
    os.close(other)
    return results


def compare_with_local_file():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        return query_own_locks(deployment.get_path("local")), query_own_locks(mount / "ledger")


run_scenario(compare_with_local_file)
