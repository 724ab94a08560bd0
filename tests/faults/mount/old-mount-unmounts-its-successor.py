#!/usr/bin/env python3
"""SIGTERM to a mount process must not unmount another process's mount.

A busy mount is detached with `umount -l`, a new one starts on its directory, and the old process
gets SIGTERM. With --control the old process gets it before the new mount starts.
"""

import os
import subprocess

from harness import IS_CONTROL, Deployment, is_mounted, run_scenario, write_file


def stop_mount(mount):
    mount.process.terminate()
    mount.process.wait(20)


def replace_busy_mount():
    with Deployment() as deployment:
        old, observer = deployment.start_mount("ledgers"), deployment.start_mount("observer")
        os.open(old / "in-use", os.O_RDWR | os.O_CREAT)
        subprocess.run(["umount", "-l", old.path], check=True)
        if IS_CONTROL:
            stop_mount(old)
        new = deployment.start_mount("ledgers")
        stop_mount(old)
        write_file(new / "ledger", b"record")
        return (
            "is_mounted=True is_file_on_server=True",
            f"is_mounted={is_mounted(new.path)} "
            f"is_file_on_server={os.path.exists(observer / 'ledger')}",
        )


run_scenario(replace_busy_mount)
