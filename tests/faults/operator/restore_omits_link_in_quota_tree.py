#!/usr/bin/env python3
"""A restore cannot create a name in a tree with a quota, if the file has a link outside that tree.

The link fails with EXDEV, also when the restore is repeated. --control sets no quota.
"""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file


def check_restore(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    for name in ("/archive", "/team"):
        os.mkdir(root + name)
    if not IS_CONTROL:
        server.run_command("admin", "set-quota", "/team", "--bytes", "1G", check=True)
    ledger_path = root + "/team/ledger"
    write_file(ledger_path, b"record")
    os.link(ledger_path, root + "/archive/ledger")
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    os.unlink(ledger_path)
    os.unlink(root + "/archive/ledger")
    for _ in range(2):
        restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/")
    return (
        os.path.exists(ledger_path) and read_file(ledger_path) == b"record",
        "/team/ledger is restored",
        f"names={os.listdir(root + '/team')}, output={restore.stderr!r}",
    )


run_scenario(check_restore)
