#!/usr/bin/env python3
"""`restore *.rangefs` exits with 0 and old data if the newest backup is one of 0.1.0.

The operator upgrades, takes a backup, and goes back to 0.1.0 as documented. After further writes
and a backup with 0.1.0, the current version restores all backups. --control names only the newest.
"""
import os
import shutil

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file


def import_ledger(workspace, server, data):
    source_directory = workspace.get_path("source")
    os.makedirs(source_directory, exist_ok=True)
    write_file(source_directory + "/ledger", data)
    server.run_command("import", source_directory, "--overwrite", check=True)


def check_restore(workspace):
    rollback_path, older_path, newer_path = map(workspace.get_path, ("rollback", "jan", "feb"))
    server = Server(workspace, version="0.1.0")
    server.start().stop()
    import_ledger(workspace, server, b"january")
    server.run_command("backup", rollback_path, check=True)
    server.start("current")
    server.run_command("backup", older_path, check=True)
    server.stop()

    shutil.rmtree(server.data_directory)
    server.version = "0.1.0"
    server.run_command("restore", rollback_path, check=True)
    import_ledger(workspace, server, b"february")
    server.run_command("backup", newer_path, check=True)

    shutil.rmtree(server.data_directory)
    server.version = "current"
    result = server.run_command("restore", newer_path, *([] if IS_CONTROL else [older_path]))
    expected = "the store has b'february', or the restore fails"
    if result.returncode != 0:
        return not IS_CONTROL, expected, result.stderr.strip()
    server.run_command("export", workspace.get_path("output"), check=True)
    data = read_file(workspace.get_path("output", "ledger"))
    return data == b"february", expected, f"status 0; the store has {data}"


run_scenario(check_restore)
