#!/usr/bin/env python3
"""A mount reports a grant that was revoked while it waited to revalidate another group's file.

With --control the mount keeps its connection to the lock's group, and nobody else locks.
"""

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until


def check_exclusion(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    index = client.open("/east/index", "x+", permissions=0o666)
    data = client.open("/west/data", "x+", permissions=0o666)
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/west/data', os.O_RDONLY)")
    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    call = program.start_source("fcntl.lockf(index, fcntl.LOCK_EX) or 'granted'")
    wait_until(lambda: index.test_lock() is not None)
    with data:
        if not IS_CONTROL:
            drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['east'].subnet}")
            lock = index.lock()
        restore_packets()
        result = call.wait_for_result(60)
    if IS_CONTROL:
        return "granted" in result, "granted", result
    lock.release()
    return "Errno 5" in result, "EIO while another client holds the lock", result


run_scenario(check_exclusion, ["main", "east", "west"], ["--lease-seconds", "8"])
