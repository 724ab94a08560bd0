#!/usr/bin/env python3
"""After etcd loses the fence table, a kernel client's lock passes on before a group has its fence.

Group west is down, so it cannot restore its entry. With --control etcd keeps the table.
"""

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario, wait_until
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, wire


def check_lock(cluster):
    cluster.add_volume("/west", "west")
    cluster.add_volume("/east", "east")
    wait_until(lambda: "west" in cluster.read_fences().get("east", {}).get("applied_versions", {}))
    cluster.groups["west"].stop_members()
    if not IS_CONTROL:
        cluster.run_etcdctl("del", "/rangefs/client-fences/main")
    east = cluster.groups["east"].wait_for_primary()
    kernel_client = connect_kernel_client(east)
    create_file(kernel_client, b"east", b"guard").acquire_lock(wire.ByteRange(0, 1))
    guard = cluster.connect_client(delegations=False).open("/east/guard", "r+")
    kernel_client.disconnect()
    call = BackgroundCall(lambda: guard.lock(timeout=90) and "granted")
    wait_until(lambda: cluster.read_fences().get("east", {}).get("fence_ids"))
    return call.wait_for_result(2) != "granted", "the lock waits for west", call.result


run_scenario(check_lock, ["main", "east", "west"], [f"--lease-seconds={LEASE_SECONDS}"])
