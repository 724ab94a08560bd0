#!/usr/bin/env python3
"""A bad sector in a data file of 0.1.0 gives NFS4ERR_IO, but `health` and `check` report no damage.

A group repairs only the damage that is reported. --control shortens the data file instead.
"""
import os
import sys
from pathlib import Path

from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IO,
    IS_CONTROL,
    MIB,
    Server,
    get_status,
    run_scenario,
    poll_until,
)

sys.path.append(str(Path(__file__).parents[2] / "upgrade"))
from release_fixtures import extract_store  # noqa: E402


def run(workspace):
    disk = workspace.mount_tmpfs(1000)
    extract_store("0.1.0", "ledger-of-4-mib", disk + "/data")
    [name] = os.listdir(disk + "/data/data")
    faults = DiskFaults(workspace)
    if IS_CONTROL:
        os.truncate(f"{disk}/data/data/{name}", 3 * MIB)
    else:
        faults.set_rule(0, faults.READ, "/data/" + name, offset=3 * MIB, length=BLOCK_SIZE)
    server = Server(workspace, disk + "/data", environment=faults.environment).start()
    client = server.connect()
    assert get_status(client.read_data, client.lookup_name("ledger"), 3 * MIB, BLOCK_SIZE) == IO
    poll_until(lambda: "/ledger" in server.get_health()[1], 90, 0.5)
    health_status, health = server.get_health()
    server.stop()
    check = server.run_command("check")
    return (
        health_status != 0 and "/ledger" in health and check.returncode != 0,
        "`health` names /ledger, and `check` fails",
        f"health: {health}; `check` exits with {check.returncode}",
    )


os.umask(0)
run_scenario(run)
