#!/usr/bin/env python3
"""On a full disk, the removal of files that a snapshot has makes the store unwritable.

Each directory from which a file is removed gets a row with its whole path, for which no space is
checked, so no checkpoint fits afterwards. The removal of a large ledger that no snapshot has must
make the store writable, at the latest after a restart. With --small-log the log has 32 MiB, and the
snapshot is deleted too. With --control all the files are in one directory.
"""

import os
import sys

from store_harness import IS_CONTROL, MIB, OK, Server, get_status, poll_until, run_scenario

DIRECTORY_DEPTH = 14
HAS_SMALL_LOG = "--small-log" in sys.argv
LOG_SIZE_MIB, DIRECTORY_COUNT = (32, 15000) if HAS_SMALL_LOG else (512, 30000)


def run(workspace):
    disk = workspace.mount_tmpfs(LOG_SIZE_MIB + 368)
    server = Server(workspace, disk + "/data", ["--log-size-mib", str(LOG_SIZE_MIB)]).start()
    # The audit log takes none of the disk's space.
    audit_path = server.data_directory + "/audit.log"
    os.symlink(workspace.path + "/audit.log", audit_path + ".new")
    os.rename(audit_path + ".new", audit_path)
    client = server.connect()

    def restart_server():
        server.stop()
        return server.start().connect()

    def wait_until_writable():
        return poll_until(lambda: get_status(client.write_data, probe, 0, b"x") == OK, 15, 0.2)

    parent = None
    for _ in range(DIRECTORY_DEPTH):
        parent = client.create_directory("d" * 250, parent)
    directories = [client.create_directory(str(index), parent) for index in range(DIRECTORY_COUNT)]
    if IS_CONTROL:
        directories = directories[:1] * DIRECTORY_COUNT
    for index, directory in enumerate(directories):
        client.create_symlink(str(index), "2027", directory)
    server.run_admin("create-snapshot", "nightly")
    probe, ledger, offset = client.create_file("probe"), client.create_file("ledger"), 0
    client.end_client_id()
    client = server.connect()
    while get_status(client.write_data, ledger, offset, b"x" * MIB) == OK:
        offset += MIB
    for index, directory in enumerate(directories):
        client.remove_name(str(index), directory)
    if HAS_SMALL_LOG:
        server.run_admin("delete-snapshot", "nightly")
    client.remove_name("ledger")
    if not (is_writable := wait_until_writable()):
        client = restart_server()
        is_writable = wait_until_writable()
    return (
        bool(is_writable),
        f"the store is writable after the removal of {offset // MIB} MiB",
        f"{is_writable=}, available_bytes={client.get_available_bytes()}",
    )


run_scenario(run)
