#!/usr/bin/env python3
"""A restore that only overwrites is refused by a full quota if the current blocks contain zeros.

--control damages the ledger with other bytes than zeros.
"""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

LEDGER = b"x" * (1 << 20)


def check_restore(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    directory = workspace.start_mount(server.address) + "/team"
    os.mkdir(directory)
    write_file(directory + "/ledger", LEDGER)
    server.run_command("admin", "set-quota", "/team", "--bytes", "1M", check=True)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    with open(directory + "/ledger", "r+b") as file:
        file.write((b"y" if IS_CONTROL else b"\0") * 4096)
    restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/team/ledger")
    return (
        restore.returncode == 0 and read_file(directory + "/ledger") == LEDGER,
        "the restore succeeds, because it needs no new block",
        f"status={restore.returncode}, output={restore.stderr!r}",
    )


run_scenario(check_restore)
