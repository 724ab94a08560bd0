#!/usr/bin/env python3
"""An increment overwrites its own base if the destination is written in place.

The destination is standard output, which is written like a block device. --control uses another
file.
"""
import subprocess

from operator_harness import IS_CONTROL, Server, get_program, read_file, run_scenario, write_file


def check_base(workspace):
    server = Server(workspace)
    server.start().stop()
    base_path = workspace.get_path("base")
    server.run_command("backup", base_path, check=True)
    base_contents = read_file(base_path)
    output_path = workspace.get_path("other") if IS_CONTROL else base_path
    write_file(workspace.get_path("other"), b"")
    arguments = ["backup", "-", "--base", base_path, "--data-dir", server.data_directory]
    with open(output_path, "r+b") as output:
        result = subprocess.run(
            [get_program("current"), *arguments], stdout=output, stderr=subprocess.PIPE, timeout=120
        )
    is_refused = b"cannot replace its own base" in result.stderr
    actual = (result.returncode, is_refused, read_file(base_path) == base_contents)
    expected = (0 if IS_CONTROL else 1, not IS_CONTROL, True)
    return actual == expected, f"(status, is_refused, is_base_intact) = {expected}", actual


run_scenario(check_base)
