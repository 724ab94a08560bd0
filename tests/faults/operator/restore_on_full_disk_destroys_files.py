#!/usr/bin/env python3
"""On a full disk, `restore --path` truncates a file and removes a link, and restores neither.

The server already refuses all writes when the restore starts. --control leaves the disk free.
"""
import contextlib
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, wait_until, write_file

OLD_STATE = (b"sunday", "2026")
NEW_STATE = (b"monday, with later records", "2027")


def write_state(directory, state):
    write_file(directory + "/ledger", state[0])
    os.symlink(state[1], directory + "/current.new")
    os.rename(directory + "/current.new", directory + "/current")


def is_write_refused(path):
    with contextlib.suppress(OSError):
        write_file(path, b"x")
        return False
    return True


def check_files(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "200m")
    server = Server(workspace, data_directory=disk_directory + "/data").start()
    mountpoint = workspace.start_mount(server.address)
    write_state(mountpoint, OLD_STATE)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    write_state(mountpoint, NEW_STATE)
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            write_file(mountpoint + "/large", b"x" * (200 << 20))
        wait_until(lambda: is_write_refused(mountpoint + "/probe"), description="ENOSPC")
    result = server.run_command("restore", "--snapshot", "sunday", "--path", "/")
    print(f"restore: status {result.returncode}: {result.stderr.strip()}")
    link_path = mountpoint + "/current"
    state = (
        read_file(mountpoint + "/ledger"),
        os.readlink(link_path) if os.path.lexists(link_path) else None,
    )
    expected = OLD_STATE if result.returncode == 0 else NEW_STATE
    return state == expected, expected, state


run_scenario(check_files)
