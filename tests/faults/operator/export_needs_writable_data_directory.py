#!/usr/bin/env python3
"""`export` fails on a data directory that is read-only, as ext4 is after a disk error.

So do `backup` and `check`. --control leaves the directory writable.
"""
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario


def check_export(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "256m")
    output_directory = workspace.mount_tmpfs("output", "1m")
    server = Server(workspace, data_directory=disk_directory + "/data").start()
    Agent(workspace).run_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'x+').write(0, b'sunday')"
    )
    server.stop()
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", disk_directory], check=True)
    for arguments in ["check"], ["backup", workspace.get_path("full.rangefs")]:
        print(arguments[0], "status", server.run_command(*arguments).returncode)
    result = server.run_command("export", "--salvage", output_directory)
    if result.returncode != 0:
        return False, b"sunday", result.stderr.strip()
    data = read_file(output_directory + "/ledger")
    return data == b"sunday", b"sunday", data


run_scenario(check_export)
