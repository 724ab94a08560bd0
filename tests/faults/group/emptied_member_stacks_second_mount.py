#!/usr/bin/env python3
"""A member that restarts with an empty data directory must not mount over its running mount.

It must start the next mount when that one ends. With --control the directory stays.
"""

import os
import pathlib
import signal

from group_harness import IS_CONTROL, run_scenario, wait_until
from host_mount_holder import check_write, create_mountpoint, start_holder


def list_mount_devices(mountpoint):
    rows = map(str.split, pathlib.Path("/proc/self/mountinfo").read_text().splitlines())
    return [row[2] for row in rows if row[4] == str(mountpoint)]


def run_test(group):
    mountpoint = create_mountpoint(group)
    group.mountpoints.append(mountpoint)  # The clean-up also removes a second mount.
    group.write_config("abc")
    group.start_etcd()
    group.start_members("ab")
    group.serve_options = [f"--mount={mountpoint}"]
    group.start_members("c")
    group.move_primary("a")
    holder = start_holder(group, mountpoint)
    devices = list_mount_devices(mountpoint)
    process_id = int((group.directory / "c/mount.lock").read_text().split()[0])
    group.stop_members("c")
    if not IS_CONTROL:
        group.delete_data("c")
    group.start_members("c")
    group.move_primary("c")
    check_write(holder)
    start_count = group.read_log("c").count("with process")
    if start_count != 1 or list_mount_devices(mountpoint) != devices:
        return False, "one mount process", f"{start_count=} {list_mount_devices(mountpoint)}"
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: list_mount_devices(mountpoint) not in ([], devices), "the next mount")
    mount_count = len(list_mount_devices(mountpoint))
    return mount_count == 1, "mount_count=1", f"{mount_count=}"


run_scenario(run_test)
