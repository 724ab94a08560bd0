#!/usr/bin/env python3
"""`restore --path` creates a deleted entry named `.snapshot`, which an import has made.

--control gives the entry another name.
"""
import os
import shutil

from operator_harness import IS_CONTROL, Server, run_scenario, write_file

NAME = ".snapshots" if IS_CONTROL else ".snapshot"


def check_restore(workspace):
    source = workspace.get_path("source")
    os.makedirs(f"{source}/team/{NAME}")
    write_file(f"{source}/team/{NAME}/ledger", b"records")
    server = Server(workspace, options=["--no-root-squash"])
    server.run_command("import", source, check=True)
    root = workspace.start_mount(server.start().address)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    shutil.rmtree(root + "/team")
    result = server.run_command("restore", "--snapshot", "sunday", "--path", "/team")
    names = os.listdir(root + "/team")
    return names == [NAME], [NAME], f"{names}, {result.stderr!r}"


run_scenario(check_restore)
