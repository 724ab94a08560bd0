#!/usr/bin/env python3
"""A kernel client that has lost its lock in one group still changes files in another.

A raw client sends what Linux does. It is cut off only from the group with its lock, so it never
learns of the loss. With --etcd-outage its lease expires while the groups cannot exchange fences.
With --control its write precedes the partition.
"""

import json
import sys

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario, wait_until
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, wire


def check_change(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    east, west = (cluster.groups[name].wait_for_primary() for name in ("east", "west"))
    east_client, west_client = connect_kernel_client(east), connect_kernel_client(west)
    create_file(east_client, b"east", b"guard").acquire_lock(wire.ByteRange(0, 1))
    ledger = create_file(west_client, b"west", b"ledger")
    write = wire.build_write(ledger.stateid, 0, b"old")
    if IS_CONTROL:
        ledger.call(write)
    client = cluster.connect_client(delegations=False)
    guard = client.open("/east/guard", "r+")
    has_outage = "--etcd-outage" in sys.argv
    if has_outage:
        wait_until(lambda: len(cluster.read_fences()) == len(cluster.groups))
        cluster.stop_etcd()
    east_client.disconnect()

    call = BackgroundCall(lambda: guard.lock(timeout=90))
    if has_outage:
        wait_until(lambda: "wait for etcd" in east.run_admin("health").stdout)
        assert not call.is_finished()
        cluster.start_etcd()
    with call.wait_for_result(100):
        client.open("/west/ledger", "r+").write(0, b"new")
        if not IS_CONTROL:
            ledger.call(write)
        actual = client.open("/west/ledger").read(0, 3)
    if actual == b"new" and not IS_CONTROL:
        fence_id = json.loads(east.run_admin("--json", "fences").stdout)["fences"][0]["fence_id"]
        assert '"east"' in west.run_admin("unfence", fence_id).stderr
        east.run_admin("unfence", fence_id).check_returncode()
        wait_until(lambda: ledger.call(write).status == wire.Status.OK)
    return actual == b"new", b"new", actual


run_scenario(check_change, ["main", "east", "west"], [f"--lease-seconds={LEASE_SECONDS}"])
