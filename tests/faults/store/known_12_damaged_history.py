#!/usr/bin/env python3
"""One flipped bit in history.0 loses a file's version in a snapshot, and stops the snapshot's whole
backup.

--control flips no bit.
"""
import os

from history_store import archive_snapshot
from store_harness import IS_CONTROL, Server, flip_bit, run_scenario


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(1000) + "/data").start()
    client = server.connect()
    handle = archive_snapshot(server, client, b"old contents", b"new contents")
    if not IS_CONTROL:
        flip_bit(server.data_directory + "/history.0", 100)
    backup = server.run_command("backup", workspace.path + "/backup", "--snapshot", "old")
    print(
        f"backup exits with {backup.returncode}: {backup.stdout.strip()}; files written:",
        [name for name in os.listdir(workspace.path) if name.startswith("backup")],
    )
    restore = server.run_command("restore", "--snapshot", "old", "--path", "/ledger")
    data = client.read_data(handle, 0, 100)
    return (
        data == b"old contents",
        "b'old contents' after the restore",
        f"{data}; {restore.stdout.strip()}",
    )


run_scenario(run)
