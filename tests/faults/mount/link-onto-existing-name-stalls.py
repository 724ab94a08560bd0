#!/usr/bin/env python3
"""A link onto a lock file in the mount's root must fail at once, not at a timeout of 10 s.

The kernel has dropped its unused entries, and the lock file was made by a link whose source was
then removed. With --control that source stays.
"""

import os
import subprocess

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file


def link_onto_lock_file():
    with Deployment() as deployment:
        writer = deployment.start_mount("writer")
        write_file(writer / "competitor", b"")
        # The fault shows on each new mount, unlike a stall of the host.
        for name in ("first", "second", "third"):
            write_file(writer / name, b"")
            mount = deployment.start_mount(name)
            command = ["mount", "-i", "--options-mode", "ignore", "-o", "remount", mount.path]
            subprocess.run(command, check=True)
            lock_path = mount / f"{name}.lock"
            os.link(mount / name, lock_path)
            if not IS_CONTROL:
                os.unlink(mount / name)
            code = f"os.link({mount / 'competitor'!r}, {lock_path!r})"
            outcome = Worker(deployment).run_code(code, timeout=9)
            if outcome != "timeout":
                break
        return "EEXIST", outcome


run_scenario(link_onto_lock_file)
