#!/usr/bin/env python3
"""If `data/` of 0.1.0 has its own, larger file system, the upgrade leaves no room for writes.

The migration moves the files to the file system of the log, until that is full.
--control gives that file system room for them.
"""
import os
import shutil
import time

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until, write_file

IDLE_SECONDS = 3


def is_migration_idle(disk_directory):
    paths = disk_directory, disk_directory + "/data"
    usages = list(map(shutil.disk_usage, paths))
    time.sleep(IDLE_SECONDS)
    return usages == list(map(shutil.disk_usage, paths))


def check_writes(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "600m" if IS_CONTROL else "160m")
    server = Server(workspace, version="0.1.0", data_directory=disk_directory)
    server.start().stop()
    os.rmdir(disk_directory + "/data")
    workspace.mount_tmpfs("disk/data", "600m")
    source_directory = workspace.mount_tmpfs("source", "200m")
    for index in range(15):
        write_file(f"{source_directory}/{index}", b"x" * (10 << 20))
    server.run_command("import", source_directory, check=True)

    expected = "writes succeed, or the upgrade is refused and 0.1.0 still serves"
    server.start("current", waits=False)
    wait_until(
        lambda: server.process.poll() is not None
        or (server.call_admin("status") or {}).get("state") in ("serving", "grace"),
        description="the server starts or exits",
    )
    if server.process.poll() is not None:
        server.start("0.1.0")
    wait_until(server.check_serving, description="the server serves")
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/0', 'r+')")
    wait_until(lambda: is_migration_idle(disk_directory), description="the migration is idle")
    result = writer.try_source(
        "for index in range(10, 40): file.write(index << 20, b'y' * (1 << 20))"
    )
    return result[0] == "ok", expected, result


os.umask(0)
run_scenario(check_writes)
