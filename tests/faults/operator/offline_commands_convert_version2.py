#!/usr/bin/env python3
"""`export`, `backup` or `check` converts a damaged directory of 0.2.0.

With --crash, 0.2.0 instead ended between a checkpoint's record and the header that follows it.
--control leaves both out.
"""
import sys

from operator_harness import (
    HarnessError,
    IS_CONTROL,
    Server,
    extract_fixture,
    flip_bit,
    read_file,
    read_store_files,
    run_scenario,
    write_file,
)


def check_directory(workspace):
    fixture = extract_fixture("0.2.0", "imported-ledger", workspace.get_path("fixture"))
    server = Server(workspace, data_directory=fixture + "/store")
    metadata_path = server.data_directory + "/metadata"
    header = read_file(fixture + "/metadata-header")
    is_damaged = not IS_CONTROL and "--crash" not in sys.argv
    if is_damaged and flip_bit(server.data_directory + "/blocks/0", b"balance") == 0:
        raise HarnessError("blocks/0 does not contain the ledger")
    if not IS_CONTROL and not is_damaged:
        write_file(metadata_path, header + read_file(metadata_path)[4096:])
    files = read_store_files(server.data_directory)
    for name in "export", "backup", "check":
        arguments = [] if name == "check" else [workspace.get_path(name)]
        result = server.run_command(name, *arguments)
        if result.returncode != int(is_damaged):
            raise HarnessError(f"{name} exited with {result.returncode}: {result.stderr}")
    changes = read_store_files(server.data_directory).items() ^ files.items()
    return not changes, "no file has changed", {path.name for path, _ in changes}


run_scenario(check_directory)
