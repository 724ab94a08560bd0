#!/usr/bin/env python3
"""The mount of `serve --mount` must not use a server that lacks the group's secret.

A single server with a restored backup, and so with the group's store ID, takes a member's address.
With --control the members return instead.
"""

import os

from group_harness import IS_CONTROL, poll_until, run_scenario, wait_until
from host_mount_holder import create_mountpoint

SERVE_OPTIONS = ["--lease-seconds=3", "--no-root-squash"]
REFUSAL_TEXT = "127.0.1.2:2049: the server has no mount key of this cluster"


def run_test(group):
    mountpoint = create_mountpoint(group)
    group.write_config("abc")
    group.start_etcd()
    group.serve_options = [*SERVE_OPTIONS, f"--mount={mountpoint}"]
    group.start_members("a")
    group.serve_options = SERVE_OPTIONS
    group.start_members("bc")
    group.move_primary("b")
    wait_until(lambda: os.path.ismount(mountpoint), "the mount on the server host")
    (mountpoint / "ledger").write_text("balance")
    group.check_command("b", "backup", group.directory / "backup")
    group.kill_processes("bc")
    if IS_CONTROL:
        group.start_members("bc")
        group.move_primary("b")
    else:
        group.delete_data("b")
        group.check_command("b", "restore", group.directory / "backup")
        group.start_members("b", is_single_server=True)
    wait_until(lambda: group.run_command("b", "admin", "status").returncode == 0, "the server")

    with group.connect_client("b") as client, client.open("foreign", "c+") as file:
        file.write(0, b"foreign data")
    command = 'until cat "$0/foreign"; do sleep 0.5; done'
    group.start_process("reader", ["sh", "-c", command, mountpoint])
    # The command repeats, because an error while the mount reconnects is not a refusal.
    command = 'until echo posted >"$0/new" && sync "$0/new"; do sleep 0.5; done'
    group.start_process("writer", ["sh", "-c", command, mountpoint])
    wait_until(
        lambda: group.processes["writer"].poll() is not None
        or REFUSAL_TEXT in group.read_log("a/mount"),
        "the write or a refusal",
    )
    has_file = "new" in group.connect_client("b").list_directory()
    has_read = bool(poll_until(lambda: "foreign data" in group.read_log("reader"), 3))
    expected = f"has_file={IS_CONTROL} has_read={IS_CONTROL}"
    return has_file == has_read == IS_CONTROL, expected, f"{has_file=} {has_read=}"


run_scenario(run_test)
