#!/usr/bin/env python3
"""One file's damaged history prevents the restore of the snapshot's other files.

--control flips no bit.
"""
from history_store import archive_snapshot
from store_harness import IS_CONTROL, Server, flip_bit, run_scenario


def check_restore(workspace):
    server = Server(workspace, workspace.mount_tmpfs(1000) + "/data").start()
    client = server.connect()
    handle = client.create_file("journal")
    client.write_data(handle, 0, b"sunday")
    archive_snapshot(server, client, b"old contents", b"new contents")
    if not IS_CONTROL:
        flip_bit(server.data_directory + "/history.0", 100)
    client.write_data(handle, 0, b"monday")
    restore = server.run_command("restore", "--snapshot", "old", "--path", "/")
    print(restore.stdout)
    actual = (restore.returncode, "/ledger" in restore.stdout, client.read_data(handle, 0, 100))
    expected = (0 if IS_CONTROL else 1, not IS_CONTROL, b"sunday")
    return actual == expected, f"(status, is_named, journal) = {expected}", actual


run_scenario(check_restore)
