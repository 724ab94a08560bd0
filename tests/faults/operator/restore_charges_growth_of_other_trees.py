#!/usr/bin/env python3
"""A restore checks each file's quotas against the growth of all running rewrites, in any tree.

So it refuses small files that fit. --control leaves the large file of the other tree intact.
"""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

SMALL_FILE_COUNT = 40


def check_restore(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    for name in ("/large", "/small"):
        os.mkdir(root + name)
    write_file(root + "/large/ledger", b"x" * (64 << 20))
    paths = [f"{root}/small/{index}" for index in range(SMALL_FILE_COUNT)]
    for path in paths:
        write_file(path, b"record")
    server.run_command("admin", "set-quota", "/small", "--bytes", "10M", check=True)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    for path in paths if IS_CONTROL else [root + "/large/ledger", *paths]:
        os.truncate(path, 0)
    restore = server.run_command("restore", "--snapshot", "sunday", "--path", "/")
    restored_count = sum(read_file(path) == b"record" for path in paths)
    return (
        restored_count == SMALL_FILE_COUNT,
        f"all {SMALL_FILE_COUNT} files of one block are restored under a quota of 10 MiB",
        f"restored_count={restored_count}, output={restore.stderr[:100]!r}",
    )


run_scenario(check_restore)
