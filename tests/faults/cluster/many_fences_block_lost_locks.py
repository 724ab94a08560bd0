#!/usr/bin/env python3
"""Once a cluster's fences exceed etcd's request size, no kernel client's lost lock passes on.

Raw clients, each as another Linux host, lock one byte each in group east and disappear. The next
holder must get their locks, and the first host must then be fenced in the root group.
With --control there are 100 hosts.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, nfs_client, wire

HOST_COUNT = 100 if IS_CONTROL else 21000


def check_lock(cluster):
    cluster.add_volume("/east", "east")
    east = cluster.groups["east"].wait_for_primary()
    guard = cluster.connect_client(delegations=False).open("/east/guard", "x+", permissions=0o666)

    def abandon_lock(index):
        client = connect_kernel_client(east, b"%d" % index)
        create_file(client, b"east", b"guard").acquire_lock(wire.ByteRange(index, 1))
        client.disconnect()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(abandon_lock, range(HOST_COUNT)))
    result = BackgroundCall(lambda: guard.lock() and "granted").wait_for_result(60)
    client = connect_kernel_client(cluster.root.wait_for_primary(), b"0")
    request = client.build_open_request(b"ledger", create_mode=0o666)
    status = client.call(request, nfs_client.RETRY_LATER).status
    expected = "granted", wire.format_status(wire.Status.IO)
    actual = str(result), wire.format_status(status)
    return actual == expected, expected, actual


run_scenario(check_lock, ["main", "east"], [f"--lease-seconds={LEASE_SECONDS}"])
