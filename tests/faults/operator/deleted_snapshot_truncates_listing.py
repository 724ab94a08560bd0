#!/usr/bin/env python3
"""On a mount, the listing of a snapshot's directory ends early, without an error, at its deletion.

--control deletes another snapshot.
"""
import errno
import os

from operator_harness import IS_CONTROL, Server, run_scenario

FILE_COUNT = 1500


def check_listing(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    for index in range(FILE_COUNT):
        os.mknod(f"{root}/{index}")
    for name in ("sunday", "monday"):
        server.run_command("admin", "create-snapshot", name, check=True)
    with os.scandir(root + "/.snapshot/sunday") as entries:
        next(entries)
        deleted_name = "monday" if IS_CONTROL else "sunday"
        server.run_command("admin", "delete-snapshot", deleted_name, check=True)
        try:
            outcome = 1 + len(list(entries))
        except OSError as error:
            outcome = errno.errorcode[error.errno]
    return outcome in (FILE_COUNT, "ESTALE"), f"{FILE_COUNT} entries, or ESTALE", outcome


run_scenario(check_listing)
