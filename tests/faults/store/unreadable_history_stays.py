#!/usr/bin/env python3
"""If a block of history.0 gives EIO (a bad sector), deleting the snapshots and `rangefs check` do
not end the problem.

--control damages the same block with a flipped bit instead.
"""
import time

from history_store import archive_snapshot
from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IS_CONTROL,
    MIB,
    Server,
    flip_bit,
    run_scenario,
    poll_until,
)


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(
        workspace, workspace.mount_tmpfs(1000) + "/data", environment=faults.environment
    ).start()
    archive_snapshot(server, server.connect(), b"o" * (100 * MIB), b"n" * BLOCK_SIZE)
    if IS_CONTROL:
        flip_bit(server.data_directory + "/history.0", 100)
    else:
        faults.set_rule(0, faults.READ, "/history.0", offset=0, length=BLOCK_SIZE)
    assert (
        server.run_command("backup", workspace.path + "/backup", "--snapshot", "old").returncode
        == 1
    )
    print("health after the damage:", server.get_health())
    server.run_admin("delete-snapshot", "old")
    poll_until(lambda: server.get_health()[0] == 0, 10)
    time.sleep(2)
    server.force_checkpoint(server.connect())
    server.stop()
    for _ in range(3):
        check = server.run_command("check")
        print(f"check exits with {check.returncode}:", check.stdout.strip())
    server.start()
    poll_until(lambda: server.get_health()[0] == 0, 10)
    health, used_mib = server.get_health(), server.get_metrics()["pool_used_bytes"] / MIB
    return (
        health[0] == 0 and check.returncode == 0 and used_mib < 50,
        (
            "with no snapshot left, health and the third check pass, and the snapshot's 100 MiB are"
            " free"
        ),
        f"health={health}, check exits with {check.returncode}, pool_used={used_mib:.0f} MiB",
    )


run_scenario(run)
