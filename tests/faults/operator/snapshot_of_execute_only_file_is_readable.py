#!/usr/bin/env python3
"""After `chmod go-r` of a file with mode 0755, other users of a mount cannot read its snapshot.

The server lets execute permission imply reading, and the kernel checks only the snapshot's mode.
--control starts from mode 0644.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, run_scenario, write_file


def read_as_clerk(path):
    result = subprocess.run(
        ["cat", path], capture_output=True, timeout=60, user=1234, group=1234, extra_groups=[]
    )
    return "denied" if b"Permission denied" in result.stderr else result.stdout


def check_withdrawn_access(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    write_file(root + "/payroll", b"salaries")
    os.chmod(root + "/payroll", 0o644 if IS_CONTROL else 0o755)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    subprocess.run(["chmod", "go-r", root + "/payroll"], check=True)
    results = [read_as_clerk(root + path) for path in ("/payroll", "/.snapshot/sunday/payroll")]
    return results == ["denied", "denied"], ["denied", "denied"], results


run_scenario(check_withdrawn_access)
