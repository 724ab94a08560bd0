#!/usr/bin/env python3
"""A restored group passes on the lock of a kernel client that still changes another group's file.

A raw client sends what Linux does, and never returns to the restored group. That is east, or with
--root the root group. With --control the group restarts with its own data.
"""

import shutil
import sys

from cluster_harness import IS_CONTROL, run_program, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, wire

LOCK_PATH, DATA_PATH = (".", "east") if "--root" in sys.argv else ("east", ".")


def open_file(cluster, directory, name):
    member = cluster.groups["main" if directory == "." else directory].wait_for_primary()
    client = connect_kernel_client(member)
    if directory == ".":
        return client, client.open_file(name, create=True)
    return client, create_file(client, directory.encode(), name)


def check_write(cluster):
    cluster.add_volume("/east", "east")
    group = cluster.groups["main" if LOCK_PATH == "." else LOCK_PATH]
    lock_client, guard = open_file(cluster, LOCK_PATH, b"guard")
    _, ledger = open_file(cluster, DATA_PATH, b"ledger")
    guard.acquire_lock(wire.ByteRange(0, 1))
    backup_path = cluster.directory / "backup"
    source = group.wait_for_primary().data_directory
    run_program("backup", "--skip-volumes", "--data-dir", source, backup_path).check_returncode()

    lock_client.disconnect()
    group.stop_members()
    if not IS_CONTROL:
        for member in group.members:
            shutil.rmtree(member.data_directory)
        cluster.run_etcdctl("del", f"/rangefs/groups/{group.name}")
        target = group.members[0].data_directory
        run_program("restore", "--data-dir", target, backup_path).check_returncode()
    group.start_members()
    group.wait_for_primary()

    with cluster.connect_client(delegations=False) as client:
        with client.open(f"{LOCK_PATH}/guard") as file, file.lock(timeout=90):
            status = ledger.call(wire.build_write(ledger.stateid, 0, b"old")).status
    expected, actual = wire.format_status(wire.Status.IO), wire.format_status(status)
    return actual == expected, expected, actual


run_scenario(check_write, ["main", "east"], [f"--lease-seconds={LEASE_SECONDS}"])
