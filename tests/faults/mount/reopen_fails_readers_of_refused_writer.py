#!/usr/bin/env python3
"""A revoked mount that lost nothing loses a read-only descriptor that its user may still use.

A process creates a file with mode 0444, keeps that descriptor, and opens it again for reading.
The mount, which holds no lock, misses a grace period. It asks for read and write access in one
OPEN, and after that refusal never for read access alone. With --control another process reads.
"""

import os
import signal
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario

LEASE_SECONDS = 2
USER_ID = 1001


def start_user(deployment):
    worker = Worker(deployment)
    worker.check_code(f"os.setgroups([]); os.setgid({USER_ID}); os.setuid({USER_ID})")
    return worker


def read_after_revocation():
    with Deployment("--lease-seconds", str(LEASE_SECONDS)) as deployment:
        mount = deployment.start_mount("mount")
        os.chmod(mount.path, 0o777)
        writer = start_user(deployment)
        reader = start_user(deployment) if IS_CONTROL else writer
        path = mount / "report"
        writer.check_code(f"output = os.open({path!r}, os.O_WRONLY | os.O_CREAT, 0o444)")
        assert writer.run_code("os.write(output, b'data')") == "4"
        reader.check_code(f"report = os.open({path!r}, os.O_RDONLY)")

        mount.process.send_signal(signal.SIGSTOP)
        deployment.kill_server()
        deployment.start_server()
        time.sleep(2 * LEASE_SECONDS)
        mount.process.send_signal(signal.SIGCONT)
        os.statvfs(mount.path)  # Returns once the mount has reconnected.
        time.sleep(2)  # Reads succeed between the reopen for reading and that for writing.
        return "b'data'", reader.run_code("os.pread(report, 4, 0)")


run_scenario(read_after_revocation)
