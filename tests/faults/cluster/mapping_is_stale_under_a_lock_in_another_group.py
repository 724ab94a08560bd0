#!/usr/bin/env python3
"""Under a lock in one group, a mapping of a file in another loses a stable update.

A lock on /east/index guards a counter in /west/data. The mount cannot reach group west for 4 s.
Meanwhile a library program adds 1 under the lock, and then a program on the mount adds 1 through
its mapping, also under the lock. With --control the mount stays connected.
"""

import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

INCREMENT_SOURCE = """
def increment_counter():
    fcntl.lockf(index, fcntl.LOCK_EX)
    value = int(mapping[:8])
    mapping[:8] = b"%08d" % (value + 1)
    mapping.flush()
    fcntl.lockf(index, fcntl.LOCK_UN)
    return value
"""


def check_counter(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    index = client.open("/east/index", "x+", permissions=0o666)
    data = client.open("/west/data", "x+", permissions=0o666)
    data.write(0, b"00000000".ljust(8192))
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", "-o", "shared_mappings", gid=mount_gid)
    program = cluster.start_agent("program")
    program.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    program.run_source(
        f"data = os.open('{mount_point}/west/data', os.O_RDWR); mapping = mmap.mmap(data, 8192)"
    )
    program.run_source(INCREMENT_SOURCE)
    program.run_source("increment_counter()")
    program.run_source("mapping[100]")  # A constant byte in the counter's page.

    if not IS_CONTROL:
        drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    start_time = time.monotonic()
    with index.lock():
        data.write(0, b"%08d" % (int(data.read(0, 8)) + 1))
    call = program.start_source("increment_counter()")
    time.sleep(max(0, start_time + 4 - time.monotonic()))
    if not IS_CONTROL:
        restore_packets()
    result = call.wait_for_result(30)
    print("value that the mapping showed under the lock:", result)
    expected = 3 if result.isdigit() else 2
    with index.lock(timeout=20):
        actual = int(data.read(0, 8))
    return (
        actual == expected,
        f"counter {expected} after {expected} successful increments",
        f"counter {actual}",
    )


run_scenario(check_counter, ["main", "east", "west"])
