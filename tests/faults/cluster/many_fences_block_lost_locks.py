#!/usr/bin/env python3
"""Once a cluster's fences exceed etcd's request size, no kernel client's lost lock passes on.

Raw clients, each as another Linux host, lock one byte each in group east and disappear. The next
holder must get their locks, and the first host must then be fenced in the root group.

The script writes most of the table itself, as the entry of a retired group: 19,000 real fences
take many minutes. With --control it does not.
"""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import IS_CONTROL, BackgroundCall, run_scenario
from raw_kernel_client import LEASE_SECONDS, connect_kernel_client, create_file, nfs_client, wire

HOST_COUNT = 200
# A request of at most 1.5 MiB has two values. An ID takes 20 bytes, and a host has two IDs.
RETIRED_ID_COUNT = (768 * 1024 - HOST_COUNT * 20) // 20


def add_retired_group(cluster):
    fence_ids = list(range(10**18, 10**18 + RETIRED_ID_COUNT))
    table = json.dumps({"retired": {"version": 1, "fence_ids": fence_ids}}, separators=",:")
    command = ["etcdctl", "--command-timeout=60s", "put", "/rangefs/client-fences/main"]
    subprocess.run(command, input=table, text=True, check=True, env={"ETCDCTL_API": "3"})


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
    if not IS_CONTROL:
        add_retired_group(cluster)

    # One request would revoke the holders in turn.
    def lock_bytes():
        with ThreadPoolExecutor(HOST_COUNT) as pool:
            locks = list(pool.map(lambda index: guard.lock(index, 1), range(HOST_COUNT)))
        return locks and "granted"

    result = BackgroundCall(lock_bytes).wait_for_result(60)
    client = connect_kernel_client(cluster.root.wait_for_primary(), b"0")
    request = client.build_open_request(b"ledger", create_mode=0o666)
    status = client.call(request, nfs_client.RETRY_LATER).status
    expected = "granted", wire.format_status(wire.Status.IO)
    actual = str(result), wire.format_status(status)
    return actual == expected, expected, actual


run_scenario(check_lock, ["main", "east"], [f"--lease-seconds={LEASE_SECONDS}"])
