#!/usr/bin/env python3
"""A mount of 0.4.0 and a current one exclude each other, and see each other's changes at once.

They also keep their locks through a restart of the server. With --old-server that is 0.4.0 too.
"""

import fcntl
import os
import sys
from unittest import mock

import harness
from harness import Deployment, get_outcome, run_scenario, set_lock, write_file

OLD_PROGRAM = os.path.join(os.environ["RANGEFS_0_4_0"], "build/rangefs")
CURRENT_PROGRAM = harness.PROGRAM


def start_mount(deployment, name, program):
    with mock.patch.object(harness, "PROGRAM", program):
        return deployment.start_mount(name)


def try_lock(descriptor, offset):
    return get_outcome(lambda: set_lock(descriptor, fcntl.F_WRLCK, offset, 1, fcntl.F_SETLK))


def share_file():
    if "--old-server" in sys.argv:
        harness.PROGRAM = OLD_PROGRAM
    with Deployment() as deployment:
        old = start_mount(deployment, "old", OLD_PROGRAM)
        current = start_mount(deployment, "current", CURRENT_PROGRAM)
        write_file(old / "ledger", b"ab")
        descriptors = [os.open(mount / "ledger", os.O_RDWR) for mount in (old, current)]
        for offset, descriptor in enumerate(descriptors):
            set_lock(descriptor, fcntl.F_WRLCK, offset, 1)

        def observe(data):
            """Each mount writes its own byte, then tries to lock the other's, and reads both."""
            for offset, descriptor in enumerate(descriptors):
                os.pwrite(descriptor, data[offset:][:1], offset)
            return [
                (try_lock(descriptor, 1 - offset), os.pread(descriptor, 2, 0))
                for offset, descriptor in enumerate(descriptors)
            ]

        actual = observe(b"cd")
        deployment.kill_server()
        deployment.start_server()
        actual += observe(b"ef")
        return [("EAGAIN", b"cd")] * 2 + [("EAGAIN", b"ef")] * 2, actual


run_scenario(share_file)
