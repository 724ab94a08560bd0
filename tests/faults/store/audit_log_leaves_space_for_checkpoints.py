#!/usr/bin/env python3
"""The audit log must leave the space that a checkpoint needs, and catch up once there is more.

Another file takes all but 8 MiB of the disk. Renames must then be refused instead of growing
audit.log, a removal must still work, and its event must be written once that file is gone.
--control leaves out that file, so every rename succeeds.
"""

import os

from store_harness import (IS_CONTROL, MIB, OK, Server, format_status, get_free_bytes, get_status,
                           poll_until, run_scenario)

NFS4ERR_NOSPC, MAX_RENAME_COUNT = 28, 4000


def run(workspace):
    disk = workspace.mount_tmpfs(700)
    server = Server(workspace, disk + "/data").start()
    client, names = server.connect(), ["o" * 250, "c" * 250]
    client.create_file(names[0])
    client.create_file("obsolete")
    with open(disk + "/other", "wb") as other_file:
        if not IS_CONTROL:
            os.posix_fallocate(other_file.fileno(), 0, get_free_bytes(disk) - 8 * MIB)

    def rename_file():
        status = get_status(client.rename_entry, *names)
        if status == OK:
            names.reverse()
        return status

    def has_removal_event():
        with open(server.data_directory + "/audit.log") as audit_log:
            return "/obsolete" in audit_log.read()

    is_refused = any(rename_file() == NFS4ERR_NOSPC for _ in range(MAX_RENAME_COUNT))
    removal_status = get_status(client.remove_name, "obsolete")
    os.unlink(disk + "/other")
    has_recovered = poll_until(lambda: rename_file() == OK and has_removal_event(), 20, 0.1)
    # It has every event that audit.log did not take.
    os.truncate(server.log_path, 0)
    return (
        is_refused != IS_CONTROL and removal_status == OK and has_recovered,
        "renames are refused, the removal succeeds, and its event is written later",
        f"is_refused={is_refused}, removal: {format_status(removal_status)}, {has_recovered=}",
    )


run_scenario(run)
