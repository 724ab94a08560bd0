#!/usr/bin/env python3
"""A backup on a reused device is refused, because the bytes after it mention `rangefs backup`.

--control appends another text.
"""
from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file


def check_restore(workspace):
    server = Server(workspace).start()
    backup_path = workspace.get_path("device")
    server.run_command("backup", backup_path, check=True)
    text = b"0 2 * * * " + (b"true" if IS_CONTROL else b"rangefs backup /backup/sunday")
    write_file(backup_path, read_file(backup_path) + text)
    result = server.run_command("restore", backup_path, "--path", "/")
    return result.returncode == 0, "status 0", f"status {result.returncode}: {result.stderr}"


run_scenario(check_restore)
