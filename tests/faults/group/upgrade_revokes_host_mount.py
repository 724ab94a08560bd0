#!/usr/bin/env python3
"""With client rules, the rolling upgrade from 0.5.0 revokes the mount of `serve --mount`.

The rules admit one client address and the Unix socket, as in docs/security.md. The standbys are
upgraded first. The primary's restart is a failover, and the new primary refuses the 0.5.0 mount.
With --remount, a is upgraded and remounted first, and the 0.5.0 primary refuses the new mount.
--control adds a rule for the members' addresses.
"""

import os
import subprocess
import sys

from group_harness import (
    IS_CONTROL,
    PREVIOUS_PROGRAM,
    PROGRAM,
    poll_until,
    rangefs,
    run_scenario,
    wait_until,
)
from host_mount_holder import LEASE_SECONDS, check_lock_is_held, create_mountpoint, start_holder


def run_test(group):
    mountpoint = create_mountpoint(group)
    networks = ["192.0.2.17", "unix", *(["127.0.0.0/8"] if IS_CONTROL else [])]
    settings_path = group.directory / "rangefs.toml"
    settings_path.write_text(f"[[client]]\nnetwork = {networks}\n")

    def start_member(name, program):
        group.serve_options = [f"--lease-seconds={LEASE_SECONDS}", f"--config={settings_path}"]
        group.serve_options.append(f"--listen=unix:{group.directory}/{name}.sock")
        group.serve_options += [f"--mount={mountpoint}"] if name == "a" else []
        group.start_members(name, program)

    group.connect_client = lambda: rangefs.Client(
        [f"unix:{group.directory}/{name}.sock" for name in "abc"]
    )
    group.write_config("abc")
    group.start_etcd()
    for name in "abc":
        start_member(name, PREVIOUS_PROGRAM)
    group.move_primary("a")
    if "--remount" in sys.argv:
        wait_until(lambda: os.path.ismount(mountpoint), "the mount of 0.5.0")
        group.stop_members("a")
        subprocess.run(["umount", "-c", mountpoint], check=True, timeout=20)
        start_member("a", PROGRAM)
        group.wait_for_primary()
        is_mounted = poll_until(lambda: os.path.ismount(mountpoint), 15)
        return is_mounted, "is_mounted=True", f"{is_mounted=}"
    holder = start_holder(group, mountpoint)
    for name in "cba":
        group.stop_members(name)
        start_member(name, PROGRAM)
        group.wait_for_primary()
    return check_lock_is_held(group, holder)


run_scenario(run_test)
