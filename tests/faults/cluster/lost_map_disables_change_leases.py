#!/usr/bin/env python3
"""After etcd loses the map, the root group resizes a file without recalling a change lease.

A lock on /east/index guards /data. The mount cannot reach the root group while a library program
appends under the lock, and until just after its own lock call. With --switchover the root group
gets a new primary after the loss. With --control etcd keeps the map.
"""

import sys

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until

COPY_SOURCE = """
def copy_from_offset(offset):
    fcntl.lockf(index, fcntl.LOCK_EX)
    size = os.sendfile(os.pipe()[1], data, offset, 4096)
    fcntl.lockf(index, fcntl.LOCK_UN)
    return size
"""


def check_size(cluster):
    cluster.add_volume("/east", "east")
    client = cluster.connect_client(delegations=False)
    index, data = (client.open(path, "x+", permissions=0o666) for path in ("/east/index", "/data"))
    data.write(0, b"first,")
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/data', os.O_RDONLY)")
    program.run_source(COPY_SOURCE)
    program.run_source("copy_from_offset(0)")

    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.root.subnet}")

    def has_root_group_missed_volume():
        primary = cluster.root.find_primary()
        return primary and "/east" in primary.run_admin("health").stdout

    if not IS_CONTROL:
        cluster.run_etcdctl("del", "/rangefs/namespaces/main")
        wait_until(has_root_group_missed_volume)
    if "--switchover" in sys.argv:
        primary = cluster.root.wait_for_primary()
        cluster.root.move_primary(next(peer for peer in cluster.root.members if peer != primary))
    with index.lock():
        data.write(6, b"second")
    call = program.start_source("copy_from_offset(6)")
    call.wait_for_result(2)
    restore_packets()
    result = call.wait_for_result(30)
    return result != "0", "sendfile copies 6 bytes, or fails", result


run_scenario(check_size, ["main", "east"])
