#!/usr/bin/env python3
"""A restore rewrites a file's data, and only then finds that its earlier owner's quota is full.

The file does not stay as it is: it has the earlier data with the current owner, mode and ACL.
--control sets no quota.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

CLERK_UID, JOB_UID, OTHER_UID = 1017, 900, 1018
PAYROLL, SUMMARY = b"payroll " * 1024, b"summary"


def check_restore(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)

    def create_file(name, data, uid, mode):
        write_file(root + name, data)
        os.chown(root + name, uid, uid)
        os.chmod(root + name, mode)

    create_file("/ledger", PAYROLL, CLERK_UID, 0o600)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    os.unlink(root + "/ledger")
    create_file("/ledger", SUMMARY, JOB_UID, 0o644)
    create_file("/other", PAYROLL, CLERK_UID, 0o600)
    if not IS_CONTROL:
        server.run_command("admin", "set-quota", "--user", CLERK_UID, "--bytes", "8K", check=True)
    restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/ledger")
    status = os.stat(root + "/ledger")
    state = (read_file(root + "/ledger"), status.st_uid, status.st_mode & 0o777)
    other_user = {"user": OTHER_UID, "group": OTHER_UID, "extra_groups": []}
    reader = subprocess.run(["cat", root + "/ledger"], capture_output=True, **other_user)
    return (
        state in ((PAYROLL, CLERK_UID, 0o600), (SUMMARY, JOB_UID, 0o644)),
        "the file is restored with its owner and mode, or stays as it is",
        f"data={state[0][:8]}, uid={state[1]}, mode={state[2]:o}; another user reads "
        f"{reader.stdout[:8]}; the restore printed {restore.stderr!r}",
    )


run_scenario(check_restore)
