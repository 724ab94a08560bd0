#!/usr/bin/env python3
"""A start of the server without its data disk makes a running mount drop its locks.

The server initializes the empty mount point, and the mount must not take that store for its own.
With --service the server runs as the systemd unit does, and must refuse to start. With --control
the disk stays mounted.
"""
import os
import subprocess
import sys

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until

IS_SERVICE = "--service" in sys.argv


def check_lock(workspace):
    disk, disk_mountpoint = workspace.get_path("disk"), workspace.get_path("srv")
    os.mkdir(disk)
    os.mkdir(disk_mountpoint)
    mount_command = ["mount", "--bind", disk, disk_mountpoint]
    subprocess.run(mount_command, check=True)
    workspace.mountpoints.append(disk_mountpoint)
    options = ["--store-id-file", workspace.get_path("store-id.json")] if IS_SERVICE else []
    server = Server(workspace, data_directory=disk_mountpoint + "/rangefs", options=options).start()
    mountpoint = workspace.start_mount(server.address)
    holder, competitor = Agent(workspace), Agent(workspace)
    holder.run_source(
        f"import fcntl, os; ledger = os.open({mountpoint + '/ledger'!r}, os.O_RDWR | os.O_CREAT);"
        "fcntl.lockf(ledger, fcntl.LOCK_EX, 4096); os.pwrite(ledger, b'before', 0);"
        "os.fsync(ledger)"
    )

    server.stop()
    if not IS_CONTROL:
        subprocess.run(["umount", disk_mountpoint], check=True)
    if IS_SERVICE and not IS_CONTROL:
        exit_status = server.start(waits=False).process.wait(60)
        if exit_status != 1 or os.listdir(disk_mountpoint):
            actual = f"exit status {exit_status}, and {os.listdir(disk_mountpoint)}"
            return False, "exit status 1, and an empty mount point", actual
    else:
        server.start()
        wait_until(
            lambda: server.call_admin("clients")["clients"]
            or "another store" in workspace.read_log("mnt.log"),
            description="the mount's contact with the second server",
        )
        server.stop()
    if not IS_CONTROL:
        subprocess.run(mount_command, check=True)
    server.start()

    write_status, message = holder.try_source("os.pwrite(ledger, b'after!', 0); os.fsync(ledger)")
    competitor.run_source(f"file = rangefs.Client({server.address!r}).open('ledger')", timeout=120)
    lock_status, _ = competitor.try_source("lock = file.lock(0, 4096, timeout=3)")
    _, data = competitor.try_source("file.read(0, 6)")
    template = "the holder's write: {}; another client's lock: {}; file: {}"
    expected = template.format("ok", "WaitTimeoutError", b"after!")
    actual = template.format(
        message or write_status, "granted" if lock_status == "ok" else lock_status, data
    )
    return actual == expected, expected, actual


run_scenario(check_lock)
