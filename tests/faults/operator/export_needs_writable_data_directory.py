#!/usr/bin/env python3
"""`export` fails on a data directory that is read-only, as ext4 is after a disk error.

So do `backup` and `check`. --control leaves the directory writable.
With --from-release, the directory is a fixture of 0.1.0.
"""
import subprocess
import sys

from operator_harness import Agent, IS_CONTROL, Server, extract_fixture, read_file, run_scenario


def check_export(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "256m")
    output_directory = workspace.mount_tmpfs("output", "1m")
    server = Server(workspace, data_directory=disk_directory + "/data")
    if "--from-release" in sys.argv:
        extract_fixture("0.1.0", "written-ledger", server.data_directory)
    else:
        server.start()
        Agent(workspace).run_source(
            f"rangefs.Client('{server.address}').open('/ledger', 'x+').write(0, b'sunday')"
        )
        server.stop()
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", disk_directory], check=True)
    backup_path = workspace.get_path("full.rangefs")
    for arguments in ["check"], ["backup", backup_path], ["export", "--salvage", output_directory]:
        result = server.run_command(*arguments)
        if result.returncode != 0:
            return False, f"{arguments[0]} succeeds", result.stderr.strip()
    actual = (read_file(output_directory + "/ledger"), b"sunday" in read_file(backup_path))
    return actual == (b"sunday", True), "the export and the backup have b'sunday'", actual


run_scenario(check_export)
