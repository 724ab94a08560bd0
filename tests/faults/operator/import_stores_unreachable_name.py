#!/usr/bin/env python3
"""`import` exits with 0 for a name of over 255 bytes, which no client can open, rename or remove.

Windows file systems and shares allow 255 characters, so 140 Cyrillic letters are valid there. The
entry also prevents every `restore --path` of its directory. --control uses 120 letters.
"""
import os
import subprocess

from common.workspace import is_mounted
from operator_harness import IS_CONTROL, Server, read_file, run_scenario, wait_until

FILE_NAME = "\u0431" * (120 if IS_CONTROL else 140) + ".ledger"


def mount_source(workspace):
    program, mountpoint = workspace.get_path("source-fs"), workspace.get_path("source")
    source_path = os.path.join(os.path.dirname(__file__), "long_name_file_system.c")
    subprocess.run(["gcc", "-o", program, source_path, "-lfuse3"], check=True)
    os.mkdir(mountpoint)
    workspace.mountpoints.append(mountpoint)
    environment = dict(os.environ, FILE_NAME=FILE_NAME)
    workspace.start_process([program, "-f", mountpoint], "source.log", env=environment)
    wait_until(lambda: is_mounted(mountpoint), description="the mount of the source")
    return mountpoint


def try_call(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return error.strerror


def check_import(workspace):
    source_directory = mount_source(workspace)
    assert read_file(f"{source_directory}/{FILE_NAME}") == b"balance"
    server = Server(workspace, options=["--no-root-squash"])
    server.start().stop()
    status = server.run_command("import", source_directory, "--into", "/acme").returncode
    server.start()
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/")
    directory = workspace.start_mount(server.address) + "/acme"
    names = try_call(os.listdir, directory)
    contents = [try_call(read_file, f"{directory}/{name}") for name in names]
    removals = [try_call(os.unlink, f"{directory}/{name}") for name in names]
    return (
        restore.returncode == 0
        and not any(removals)
        and (contents == [b"balance"] or (status == 1 and not names)),
        "the file is readable, or is left out with status 1; a restore of / succeeds",
        f"import {status=}, {contents=}, {removals=}, restore: {restore.stderr[-75:]!r}",
    )


run_scenario(check_import)
