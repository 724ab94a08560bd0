#!/usr/bin/env python3
"""While a killed mount is started again, no call may reach the local directory under it.

A job on the host of `serve --mount` repeats `flock lock` and an append to `journal`, while another
mount holds that lock. The mount process is killed once, and the server restarts it. With --outage a
plain mount is started again while its server is down. With --control no mount is killed.
"""

import fcntl
import os
import sys
import tempfile
import time

from harness import (IS_CONTROL, PROGRAM, Deployment, get_outcome, is_mounted, read_file,
                     run_scenario, wait_until)


def append_under_lock(directory):
    with open(f"{directory}/lock", "a") as guard:
        fcntl.flock(guard, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with open(f"{directory}/journal", "a") as journal:
            journal.write("x")
            journal.flush()
            os.fsync(journal.fileno())


def count_appends(directory, seconds):
    deadline, append_count = time.monotonic() + seconds, 0
    while time.monotonic() < deadline:
        append_count += get_outcome(lambda: append_under_lock(directory)) is None
        time.sleep(0.001)
    return append_count


def restart_host_mount():
    directory = tempfile.mkdtemp()
    with Deployment("--mount", directory, "--lease-seconds", "3") as deployment:
        wait_until(lambda: is_mounted(directory), 20, "the host mount exists")
        other = deployment.start_mount("other")
        with open(other / "lock", "w") as guard:
            fcntl.flock(guard, fcntl.LOCK_EX)
            time.sleep(0.5)
            if not IS_CONTROL:
                os.kill(int(read_file(f"{deployment.data_directory}/mount.lock").split()[0]), 9)
            return {"grants of a held lock": 0}, {
                "grants of a held lock": count_appends(directory, 2)}


def restart_during_outage():
    with Deployment("--lease-seconds", "3") as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        with open(other / "lock", "w") as guard:
            fcntl.flock(guard, fcntl.LOCK_EX)
            if not IS_CONTROL:
                deployment.kill_server()
                mount.process.kill()
                mount.process.wait()
                deployment.start_process(
                    [PROGRAM, "mount", f"127.0.0.1:{deployment.port}", mount.path], "first")
            append_count = count_appends(mount.path, 2)
            if not IS_CONTROL:
                deployment.start_server()
        return {"grants of a held lock": 0}, {"grants of a held lock": append_count}


run_scenario(restart_during_outage if "--outage" in sys.argv else restart_host_mount)
