#!/usr/bin/env python3
"""A damaged frame in a backup stalls `restore --path`, with all its files locked.

The damaged frame spans 100 holes of 4 TiB. --control leaves the damage out.
"""
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, damage_backup_frame, run_scenario


def check_restore(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"client = rangefs.Client('{server.address}')\n"
        "for index in range(100):\n"
        "  file = client.open(f'/sparse{index}', 'c+')\n"
        "  file.write(4 << 40, b'record' if index else b'first record')\n"
        "client.close()",
        timeout=200,
    )
    backup_path = workspace.get_path("sunday")
    server.run_command("backup", backup_path, check=True)
    if not IS_CONTROL:
        damage_backup_frame(backup_path, b"first record")
    expected = "status 0" if IS_CONTROL else "status 1, and the file is named"
    try:
        result = server.run_command("restore", backup_path, "--path", "/")
    except subprocess.TimeoutExpired as error:
        return False, expected, f"it still runs after timeout={error.timeout} s"
    is_named = "/sparse0: " in result.stderr
    is_correct = (result.returncode, is_named) == ((0, False) if IS_CONTROL else (1, True))
    return is_correct, expected, f"status {result.returncode}: {result.stderr}"


run_scenario(check_restore)
