#!/usr/bin/env python3
"""A command whose standard output is on a full disk leaves an empty file, and exits with 0.

With --control the disk has space.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Group, get_program, run_scenario, write_file


def check_statuses(workspace):
    group = Group(workspace).start()
    data_options = ("--data-dir", group.wait_in_sync().data_directory)
    directory = workspace.mount_tmpfs("output", "64k")
    if not IS_CONTROL:
        write_file(directory + "/filler", bytes(64 << 10))
    failures = []
    for arguments in (
        ("cluster", "targets", "--group-config", group.config_path),
        ("admin", "snapshots", "--json", *data_options),
        ("admin", "locks", "--json", *data_options),
        ("admin", "health", *data_options),
    ):
        with open(directory + "/report", "w") as output:
            status = subprocess.run([get_program(), *arguments], stdout=output).returncode
        if status == 0 and os.path.getsize(directory + "/report") == 0:
            failures.append(" ".join(arguments[:2]))
    return not failures, "a complete file, or a failure", f"status 0 and an empty file: {failures}"


run_scenario(check_statuses)
