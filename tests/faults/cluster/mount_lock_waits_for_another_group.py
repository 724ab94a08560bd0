#!/usr/bin/env python3
"""A lock on a mount waits for another group, in which its process can read a shared file.

The mount cannot reach group west. With --control the process has closed its file there.
"""

import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

OUTAGE_SECONDS = 4


def check_lock(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    files = [client.open(path, "x+", permissions=0o666) for path in ("/east/index", "/west/data")]
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source("import time")
    program.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    program.run_source(f"data = os.open('{mount_point}/west/data', os.O_RDONLY)")
    if IS_CONTROL:
        program.run_source("os.close(data)")
    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    call = program.start_source("fcntl.lockf(index, fcntl.LOCK_EX) or time.monotonic()")
    time.sleep(OUTAGE_SECONDS)
    end_time = time.monotonic()
    restore_packets()
    delay = float(call.wait_for_result(60)) - end_time
    for file in files:
        file.close()
    return delay < 0, "a lock during the outage", f"a lock {delay:+.1f} s after its end"


run_scenario(check_lock, ["main", "east", "west"])
