#!/usr/bin/env python3
"""A snapshot that is created after a history was reported as damaged is lost too.

The server moves its intact version into that history, if the damage is not in the history's last
block. --control damages the last block, and the new snapshot then stays usable.
"""
import os
import time

from history_store import FILLER_COUNT
from store_harness import BLOCK_SIZE, IS_CONTROL, Server, flip_bit, run_scenario, poll_until


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(1000) + "/data").start()
    client = server.connect()
    directory = client.create_directory("small-files")
    handle = client.create_file("ledger")
    filler_handles = [
        client.create_file(f"file-{index}", directory) for index in range(FILLER_COUNT)
    ]
    history_path = server.data_directory + "/history.0"

    def change_other_files(mode):
        for filler_handle in filler_handles:
            client.set_mode(filler_handle, mode)
        time.sleep(4)

    for day in range(40):
        client.write_data(handle, 0, f"balance of day {day:02}".encode())
        server.run_admin("create-snapshot", f"day-{day}")
    client.write_data(handle, 0, b"balance of day 40")
    change_other_files(0o644)
    assert poll_until(
        lambda: os.path.exists(history_path) and os.path.getsize(history_path) > 2 * BLOCK_SIZE, 60
    )
    # The ledger has the least file ID with a history, so that takes blocks 0 and 1.
    flip_bit(history_path, BLOCK_SIZE + 100 if IS_CONTROL else 100)
    assert (
        server.run_command("backup", workspace.path + "/old", "--snapshot", "day-0").returncode == 1
    )
    print("health:", server.get_health())

    expected_data = b"balance of day 41"
    client.write_data(handle, 0, expected_data)
    server.run_admin("create-snapshot", "after-the-damage")
    assert (
        server.run_command(
            "backup", workspace.path + "/first", "--snapshot", "after-the-damage"
        ).returncode
        == 0
    )
    client.write_data(handle, 0, b"a clerk's mistake")
    change_other_files(0o640)
    for day in range(40):
        server.run_admin("delete-snapshot", f"day-{day}")
    time.sleep(2)
    backup = server.run_command(
        "backup", workspace.path + "/second", "--snapshot", "after-the-damage"
    )
    restore = server.run_command("restore", "--snapshot", "after-the-damage", "--path", "/ledger")
    data = client.read_data(handle, 0, 100)
    return (
        data == expected_data and backup.returncode == 0,
        f"the new snapshot restores {expected_data}, and can be backed up",
        f"{data}; restore: {restore.stdout.strip()}; backup exits with {backup.returncode}",
    )


run_scenario(run)
