#!/usr/bin/env python3
"""Under a lock in one group, sendfile misses a stable append to a file in another.

A lock on /east/index guards /west/data. The mount cannot reach group west while a library program
appends under the lock, and for 3 s afterwards. With --control the mount stays connected.
"""

import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

COPY_SOURCE = """
def copy_from_offset(offset):
    fcntl.lockf(index, fcntl.LOCK_EX)
    size = os.sendfile(os.pipe()[1], data, offset, 4096)
    fcntl.lockf(index, fcntl.LOCK_UN)
    return size
"""


def check_size(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    index = client.open("/east/index", "x+", permissions=0o666)
    data = client.open("/west/data", "x+", permissions=0o666)
    data.write(0, b"first,")
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/west/data', os.O_RDONLY)")
    program.run_source(COPY_SOURCE)
    program.run_source("copy_from_offset(0)")

    if not IS_CONTROL:
        drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    with index.lock():
        data.write(6, b"second")
    call = program.start_source("copy_from_offset(6)")
    if not IS_CONTROL:
        time.sleep(3)
        restore_packets()
    result = call.wait_for_result(30)
    return result != "0", "sendfile copies 6 bytes, or fails", result


run_scenario(check_size, ["main", "east", "west"])
