#!/usr/bin/env python3
"""`import` stores a file as a link to an unrelated one, and exits with 0.

During the import, a source file with two links is deleted after it was copied, and a new file with
two links gets its inode number. That needs a file system that reuses the numbers, such as ext4.
--rewrite needs none: it moves the file instead, and overwrites it before the import reaches it.
--control makes the change before the import starts.
"""
import os
import signal
import sys

from operator_harness import HarnessError, IS_CONTROL, Server, read_file, run_scenario, write_file
from stopped_command import start_stopped_command

MAX_ATTEMPT_COUNT = 20_000
EXPECTED_DATA = b"ledger of zenith"


def replace_file(workspace, old_path, new_path):
    inode_number = os.stat(old_path).st_ino
    os.unlink(old_path + ".link")
    path = old_path
    if "--rewrite" not in sys.argv:
        os.unlink(old_path)
        for index in range(MAX_ATTEMPT_COUNT):
            path = f"{old_path}.{index}"
            open(path, "x").close()
            if os.stat(path).st_ino == inode_number:
                break
            os.rename(path, workspace.get_path(f"unused.{index}"))
        else:
            raise HarnessError(f"inode_number={inode_number} was not reused")
    os.rename(path, new_path)
    write_file(new_path, EXPECTED_DATA)
    os.link(new_path, new_path + ".link")


def check_import(workspace):
    source_directory = workspace.get_path("source")
    old_path, new_path = (f"{source_directory}/{name}/ledger" for name in ("acme", "zenith"))
    for path in old_path, new_path:
        os.makedirs(os.path.dirname(path))
    write_file(old_path, b"ledger of acme")
    os.link(old_path, old_path + ".link")
    server = Server(workspace)
    server.start().stop()
    if IS_CONTROL:
        replace_file(workspace, old_path, new_path)
    process = start_stopped_command(
        workspace,
        ["import", source_directory, "--data-dir", server.data_directory],
        STOP_AT_PATH=os.path.dirname(new_path),
    )
    if not IS_CONTROL:
        replace_file(workspace, old_path, new_path)
    process.send_signal(signal.SIGCONT)
    expected = f"/zenith/ledger has {EXPECTED_DATA}, or the import fails"
    if process.wait(20) != 0:
        return not IS_CONTROL, expected, "the import fails"
    server.run_command("export", workspace.get_path("output"), check=True)
    data = read_file(workspace.get_path("output", "zenith", "ledger"))
    return data == EXPECTED_DATA, expected, f"status 0; /zenith/ledger has {data}"


run_scenario(check_import)
