#!/usr/bin/env python3
"""The mount of `serve --mount` must keep its locks when its member loses the data directory.

A client rule admits only Unix sockets, so the mount needs its key.
With --control the directory stays.
"""

import signal

from group_harness import IS_CONTROL, rangefs, run_scenario
from host_mount_holder import LEASE_SECONDS, create_mountpoint, request_write, start_holder


def run_test(group):
    settings_path = group.directory / "rangefs.toml"
    settings_path.write_text("[[client]]\nnetwork = 'unix'\n")
    mountpoint = create_mountpoint(group)
    group.write_config("abc")
    group.start_etcd()
    for name in "abc":
        group.serve_options = [f"--lease-seconds={LEASE_SECONDS}", f"--config={settings_path}"]
        group.serve_options.append(f"--listen=unix:{group.directory}/{name}.sock")
        group.serve_options += [f"--mount={mountpoint}"] if name == "a" else []
        group.start_members(name)
    group.move_primary("a")
    holder = start_holder(group, mountpoint)
    # The mount sees the end of its connection only after the directory is gone.
    group.send_signal("a", signal.SIGSTOP)
    if not IS_CONTROL:
        group.delete_data("a")
    group.kill_processes("a")
    primary = group.wait_for_primary()
    if (result := request_write(holder, 40)) != "written":
        return False, "written", repr(result)
    ledger = rangefs.Client([f"unix:{group.directory}/{primary}.sock"]).open("ledger")
    is_held = ledger.test_lock(0, 4096) is not None
    return is_held, "is_held=True", f"{is_held=}"


run_scenario(run_test)
