#!/usr/bin/env python3
"""`rangefs check` during a read outage of the device makes the loss of an intact file permanent.

The server is stopped. The command replays the log, finds problems, and writes a checkpoint.
--control runs `rangefs backup` during the same outage instead.
"""
import time

from store_harness import BLOCK_SIZE, DiskFaults, IS_CONTROL, OK, Server, get_status, run_scenario

BLOCK_COUNT = 2560


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(
        workspace, workspace.mount_tmpfs(900) + "/data", environment=faults.environment
    ).start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, b"o" * (BLOCK_COUNT * BLOCK_SIZE))
    server.force_checkpoint(client)
    client.write_data(handle, 0, b"n" * (40 * BLOCK_SIZE))
    time.sleep(1)
    server.stop()
    faults.set_rule(0, faults.READ, "/blocks/0")
    result = (
        server.run_command("backup", workspace.path + "/backup")
        if IS_CONTROL
        else server.run_command("check")
    )
    faults.clear_rule(0)
    print(f"the command exits with {result.returncode}")
    client = server.start().connect()
    time.sleep(1)
    lost_count = sum(
        get_status(client.read_data, handle, index * BLOCK_SIZE, BLOCK_SIZE) != OK
        for index in range(BLOCK_COUNT)
    )
    return (
        lost_count == 0,
        "the whole file is readable once the device has recovered",
        f"{lost_count} of {BLOCK_COUNT} blocks give NFS4ERR_IO",
    )


run_scenario(run)
