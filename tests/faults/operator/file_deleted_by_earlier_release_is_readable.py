#!/usr/bin/env python3
"""A file that 0.5.0 deleted in a private directory is readable in a snapshot after the upgrade.

With --control the server is upgraded before the deletion.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, HarnessError, Server, run_scenario, write_file

READER_UID = 900


def check_access(workspace):
    options = ["--no-root-squash", "--lease-seconds", "2"]
    server = Server(workspace, version="0.5.0", options=options).start()
    root = workspace.start_mount(server.address)

    def read_snapshot_file():
        command = ["cat", root + "/.snapshot/monday/payroll"]
        identity = {"user": READER_UID, "group": READER_UID, "extra_groups": []}
        return subprocess.run(command, capture_output=True, text=True, **identity)

    os.mkdir(root + "/private", 0o700)
    write_file(root + "/payroll", b"salaries")
    os.chmod(root + "/payroll", 0o644)
    server.run_command("admin", "create-snapshot", "monday", check=True)
    if read_snapshot_file().returncode != 0:
        raise HarnessError(f"uid={READER_UID} cannot read the file before its rename")
    if IS_CONTROL:
        server.stop()
        server.start("current")
    os.rename(root + "/payroll", root + "/private/payroll")
    os.unlink(root + "/private/payroll")
    server.stop()
    server.start("current")
    result = read_snapshot_file()
    return "Permission denied" in result.stderr, "EACCES", result.stdout + result.stderr


run_scenario(check_access)
