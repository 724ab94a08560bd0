#!/usr/bin/env python3
"""A lock that waits on a mount for another group must not block that lock's other users.

The mount is cut off from group west, in which a file of its program has grown. The program's
shared lock on the first byte must survive the wait of its upgrade. With --control the mount stays
connected, and the program locks afterwards.
"""

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario


def check_lock(cluster):
    cluster.add_volume("/west", "west")
    client = cluster.connect_client(delegations=False)
    index, data = (client.open(path, "x+", permissions=0o666) for path in ("/index", "/west/data"))
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/index', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/west/data', os.O_RDONLY)")
    program.run_source("fcntl.lockf(index, fcntl.LOCK_SH, 1)")
    if not IS_CONTROL:
        drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    data.append(b"first")
    source = "fcntl.lockf(index, fcntl.LOCK_EX, 2) or os.sendfile(os.pipe()[1], data, 0, 100)"
    if not IS_CONTROL:
        call = program.start_source(source)
        call.wait_for_result(1)
    with index.lock(1, 1, timeout=30):
        is_first_byte_locked = index.test_lock(0, 1) is not None
        data.append(b"second")
    if IS_CONTROL:
        call = program.start_source(source)
    else:
        restore_packets()
    actual = is_first_byte_locked, call.wait_for_result(60), index.test_lock(1, 1) is not None
    return actual == (True, "11", True), (True, "11", True), actual


run_scenario(check_lock, ["main", "west"])
