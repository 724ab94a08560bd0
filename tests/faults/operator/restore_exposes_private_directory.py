#!/usr/bin/env python3
"""A restore fills a directory, and then fails to give it its earlier owner and mode.

Only the directory protected its files. The earlier owner's quota refuses the change of the owner.
--control sets no quota.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

CLERK_UID, OTHER_UID = 1017, 1018
PAYROLL = b"payroll"


def check_restore(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    os.makedirs(root + "/private/2026")
    paths = [root + "/private/rewritten", root + "/private/2026/removed"]
    for path in paths:
        write_file(path, PAYROLL)
        os.chmod(path, 0o644)
    os.chmod(root + "/private/2026", 0o755)
    os.chown(root + "/private", CLERK_UID, CLERK_UID)
    os.chmod(root + "/private", 0o700)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    write_file(paths[0], b"summary")
    os.unlink(paths[1])
    os.chown(root + "/private", 0, 0)
    os.chmod(root + "/private", 0o755)
    if not IS_CONTROL:
        server.run_command("admin", "set-quota", "--user", CLERK_UID, "--files", 0, check=True)

    def restore_and_read():
        restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/private")
        other_user = {"user": OTHER_UID, "group": OTHER_UID, "extra_groups": []}
        reader = subprocess.run(["cat", *paths], capture_output=True, **other_user)
        print(f"restore: {restore.stderr}another user reads {reader.stdout}")
        return restore.returncode, reader.stdout

    actual = [restore_and_read()]
    server.run_command("admin", "remove-quota", "--user", CLERK_UID)
    actual += [restore_and_read(), [read_file(path) for path in paths]]
    expected = [(0, b"") if IS_CONTROL else (1, b"summary"), (0, b""), [PAYROLL, PAYROLL]]
    return actual == expected, expected, actual


run_scenario(check_restore)
