#!/usr/bin/env python3
"""`restore *.rangefs` exits with 0 and old data if the newest backup is one of 0.1.0.

The operator upgrades, takes a backup, and goes back to 0.1.0 as documented. After further writes
and a backup with 0.1.0, the current version restores all backups. The fixture is older by
the wall clock, as after a step of that clock. --control names only the newest.
"""
import shutil

from operator_harness import IS_CONTROL, Server, extract_store, read_file, run_scenario


def check_restore(workspace):
    older_path, newer_path = workspace.get_path("jan"), workspace.get_path("fixture", "backup")
    data_directory = extract_store("0.1.0", "later-backup", workspace.get_path("fixture"), "store")
    server = Server(workspace, data_directory=data_directory).start()
    server.run_command("backup", older_path, check=True)
    server.stop()

    shutil.rmtree(server.data_directory)
    result = server.run_command("restore", newer_path, *([] if IS_CONTROL else [older_path]))
    expected = "the store has b'february', or the restore fails"
    if result.returncode != 0:
        return not IS_CONTROL, expected, result.stderr.strip()
    server.run_command("export", workspace.get_path("output"), check=True)
    data = read_file(workspace.get_path("output", "ledger"))
    return data == b"february", expected, f"status 0; the store has {data}"


run_scenario(check_restore)
