#!/usr/bin/env python3
"""Only the group's own mount key exempts a mount from the client rules."""

import os

from group_harness import PROGRAM, get_address, run_scenario, wait_until
from host_mount_holder import create_mountpoint


def try_mount(group, name, key_path):
    mountpoint = group.directory / name
    mountpoint.mkdir()
    group.mountpoints.append(mountpoint)
    addresses = ",".join(map(get_address, "abc"))
    group.start_process(name, [PROGRAM, "mount", addresses, mountpoint, f"-omount_key={key_path}"])
    wait_until(lambda: group.processes[name].poll() or os.path.ismount(mountpoint), name)
    return os.path.ismount(mountpoint)


def run_test(group):
    settings_path = group.directory / "rangefs.toml"
    settings_path.write_text("[[client]]\nnetwork = '127.9.0.0/16'\n")
    group.write_config("abc")
    group.start_etcd()
    group.serve_options = [f"--config={settings_path}"]
    group.start_members("bc")
    group.serve_options.append(f"--mount={create_mountpoint(group)}")
    group.start_members("a")
    group.wait_for_primary()
    results = [
        try_mount(group, "right", group.directory / "a/mount.key"),
        try_mount(group, "wrong", group.directory / "group.key"),
    ]
    return results == [True, False], "only the right key mounts", f"{results=}"


run_scenario(run_test)
