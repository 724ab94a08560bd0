#!/usr/bin/env python3
"""`import DIR/data` deletes the source files that have numeric names, before it has copied them.

The files are staged on the data disk, in a subdirectory of the data directory. The store takes the
name `data` for the remains of format version 1. --control names the subdirectory `staging`.
With --serve nothing is imported: the server only starts and stops.
"""
import os
import sys

from operator_harness import IS_CONTROL, Server, run_scenario, write_file

NAMES = {str(account_number) for account_number in range(1000, 1020)}


def check_source(workspace):
    server = Server(workspace)
    server.start().stop()
    source_directory = os.path.join(server.data_directory, "staging" if IS_CONTROL else "data")
    os.mkdir(source_directory)
    # It precedes the other names, so that they are copied after the store's first checkpoint.
    write_file(source_directory + "/0-journal", b"j" * (100 << 20))
    for name in NAMES:
        write_file(f"{source_directory}/{name}", b"balance")
    if "--serve" in sys.argv:
        status = server.start().stop()
    else:
        status = server.run_command("import", source_directory).returncode
    source_names = NAMES & set(os.listdir(source_directory))
    output_directory = workspace.get_path("output")
    server.run_command("export", output_directory, check=True)
    stored_names = NAMES & set(os.listdir(output_directory))
    return (
        source_names == NAMES,
        f"the source keeps its {len(NAMES)} ledgers",
        f"{status=}, in the source: {len(source_names)}, in the store: {len(stored_names)}",
    )


run_scenario(check_source)
