#!/usr/bin/env python3
"""A slow full backup replaces the base of an increment that was taken meanwhile.

Both commands exit with 0. The increment, which is the newest backup, can never be restored.
--control lets the full backup end before the increment starts.
"""
import signal

from operator_harness import Agent, IS_CONTROL, Server, run_scenario
from stopped_command import start_stopped_command


def check_chain(workspace):
    full_path, increment_path = map(workspace.get_path, ("full.rangefs", "hourly.rangefs"))
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'x+');"
        "file.write(0, b'version 1')"
    )
    server.run_command("backup", full_path, check=True)
    writer.run_source("file.write(0, b'version 2')")
    full_backup = start_stopped_command(
        workspace, ["backup", full_path, "--data-dir", server.data_directory], STOP_AT_FSYNC="1"
    )
    if IS_CONTROL:
        full_backup.send_signal(signal.SIGCONT)
        full_backup.wait(20)
    writer.run_source("file.write(0, b'version 3')")
    increment = server.run_command("backup", increment_path, "--base", full_path, timeout=20)
    full_backup.send_signal(signal.SIGCONT)
    print(f"status: full backup {full_backup.wait(20)}, increment {increment.returncode}")
    expected = "the increment fails, or it restores b'version 3'"
    if increment.returncode != 0:
        return True, expected, "the increment fails"
    restore = server.run_command(
        "restore", full_path, increment_path, "--path", "/ledger", "--to", "/restored"
    )
    if restore.returncode != 0:
        return False, expected, restore.stderr.strip()
    data = writer.run_source("client.open('/restored', 'r').read(0, 100)")
    return data == b"version 3", expected, data


run_scenario(check_chain)
