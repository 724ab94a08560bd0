#!/usr/bin/env python3
"""`import` stores two links of one file as two files, and exits with 0.

The file gets a link outside the source between its two names. --control leaves that out.
"""
import os
import signal

from operator_harness import IS_CONTROL, Server, run_scenario, write_file
from stopped_command import start_stopped_command


def check_import(workspace):
    source_directory = workspace.get_path("source")
    os.mkdir(source_directory)
    for name in "a", "b":
        write_file(f"{source_directory}/{name}", b"ledger")
    os.link(source_directory + "/a", source_directory + "/c")
    server = Server(workspace)
    server.start().stop()
    process = start_stopped_command(
        workspace,
        ["import", source_directory, "--data-dir", server.data_directory],
        STOP_AT_PATH=source_directory + "/b",
    )
    if not IS_CONTROL:
        os.link(source_directory + "/a", workspace.get_path("outside"))
    process.send_signal(signal.SIGCONT)
    if process.wait(90) != 0:
        server.run_command("import", source_directory, check=True)
    mountpoint = workspace.start_mount(server.start().address)
    link_counts = [os.stat(f"{mountpoint}/{name}").st_nlink for name in ("a", "c")]
    return link_counts == [2, 2], "link_counts=[2, 2] after status 0", f"{link_counts=}"


run_scenario(check_import)
