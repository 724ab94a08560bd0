#!/usr/bin/env python3
"""If `data/` of 0.1.0 has its own, larger file system, the upgrade leaves no room for writes.

The migration moves the files to the file system of the log, until that is full.
--control gives that file system room for them.
"""
import os
import shutil
import time

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    extract_store,
    read_store_files,
    run_scenario,
    wait_until,
)

IDLE_SECONDS = 3


def is_migration_idle(disk_directory):
    paths = disk_directory, disk_directory + "/data"
    usages = list(map(shutil.disk_usage, paths))
    time.sleep(IDLE_SECONDS)
    return usages == list(map(shutil.disk_usage, paths))


def check_writes(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "600m" if IS_CONTROL else "160m")
    workspace.mount_tmpfs("disk/data", "600m")
    extract_store("0.1.0", "15-files-of-10-mib", disk_directory)
    files = read_store_files(disk_directory)

    expected = "writes succeed, or the upgrade is refused and leaves the store unchanged"
    server = Server(workspace, data_directory=disk_directory).start(waits=False)
    wait_until(
        lambda: server.process.poll() is not None
        or (server.call_admin("status") or {}).get("state") in ("serving", "grace"),
        description="the server starts or exits",
    )
    if server.process.poll() is not None:
        has_format_1 = not os.path.exists(disk_directory + "/metadata")
        is_unchanged = has_format_1 and read_store_files(disk_directory) == files
        return is_unchanged, expected, f"{is_unchanged=}; {server.read_log().strip()}"
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/0', 'r+')")
    wait_until(lambda: is_migration_idle(disk_directory), description="the migration is idle")
    result = writer.try_source(
        "for index in range(10, 40): file.write(index << 20, b'y' * (1 << 20))"
    )
    return result[0] == "ok", expected, result


os.umask(0)
run_scenario(check_writes)
