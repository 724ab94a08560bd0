#!/usr/bin/env python3
"""One flipped bit in the index root of a sparse file makes a backup of 2 MiB take hours.

Each 4 KiB of the file's size, holes included, gets a repair attempt with a direct read.
--control leaves the damage out.
"""
import os
import subprocess

from operator_harness import HarnessError, IS_CONTROL, Server, damage_index_nodes, run_scenario

TIMEOUT_SECONDS = 20
ROOT_CHILD_COUNT = 20
ROOT_CHILD_SPAN = 170**3 * 4096


def check_backup(workspace):
    source_directory = workspace.get_path("source")
    os.mkdir(source_directory)
    with open(source_directory + "/sparse", "wb") as file:
        for index in range(ROOT_CHILD_COUNT):
            file.seek(index * ROOT_CHILD_SPAN)
            file.write(b"x" * 4096)
        file.write(b"x" * (2 << 20))
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source_directory, check=True)
    if not IS_CONTROL:
        if damage_index_nodes(server.data_directory + "/blocks/0", ROOT_CHILD_COUNT) == 0:
            raise HarnessError(f"no index node has child_count={ROOT_CHILD_COUNT}")
    server.start()
    expected = f"the backup ends within {TIMEOUT_SECONDS} s"
    try:
        result = server.run_command("backup", workspace.get_path("full"), timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return False, expected, "it still runs"
    backup_path = workspace.get_path("full")
    results = [result, server.run_command("restore", backup_path, "--path", "/", "--to", "/copy")]
    server.stop()
    results.append(server.run_command("export", workspace.get_path("export")))
    results.append(Server(workspace, "restored").run_command("restore", backup_path))
    actual = [(each.returncode, "/sparse" in each.stderr) for each in results]
    expected = [(0, False) if IS_CONTROL else (1, True)] * len(results)
    return actual == expected, f"(status, is_named) = {expected}", actual


run_scenario(check_backup)
