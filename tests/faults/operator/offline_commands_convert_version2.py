#!/usr/bin/env python3
"""`export`, `backup` or `check` converts a damaged directory of 0.2.0, which then refuses it.

With --crash, 0.2.0 instead ended between a checkpoint's record and the header that follows it.
--control leaves both out.
"""
import os
import sys

from operator_harness import (
    HarnessError,
    IS_CONTROL,
    Server,
    flip_bit,
    read_file,
    run_scenario,
    write_file,
)


def check_directory(workspace):
    source_directory = workspace.get_path("source")
    os.mkdir(source_directory)
    write_file(source_directory + "/ledger", b"balance=1000")
    server = Server(workspace, version="0.2.0")
    server.start().stop()
    metadata_path = server.data_directory + "/metadata"
    header = read_file(metadata_path)[:4096]
    server.run_command("import", source_directory, check=True)
    is_damaged = not IS_CONTROL and "--crash" not in sys.argv
    if is_damaged and flip_bit(server.data_directory + "/blocks/0", b"balance") == 0:
        raise HarnessError("blocks/0 does not contain the ledger")
    if not IS_CONTROL and not is_damaged:
        write_file(metadata_path, header + read_file(metadata_path)[4096:])
    for name in "export", "backup", "check":
        arguments = [] if name == "check" else [workspace.get_path(name)]
        result = server.run_command(name, *arguments, version="current")
        if result.returncode != int(is_damaged):
            raise HarnessError(f"{name} exited with {result.returncode}: {result.stderr}")
    try:
        server.start()
    except HarnessError as error:
        return False, "0.2.0 serves its directory", error
    return True, "0.2.0 serves its directory", "it does"


run_scenario(check_directory)
