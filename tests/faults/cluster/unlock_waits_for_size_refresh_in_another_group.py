#!/usr/bin/env python3
"""An unlock in one group fails while the size refresh of a mapped file waits for another group.

Another client keeps appending to the mapped file in group west, and the mount is then cut off from
west. The locker has no file there. With --control nobody appends.

About half of the rounds meet a refresh. The script does not force that race, so no case lists it.
"""

import itertools
import random
import time

from cluster_harness import IS_CONTROL, BackgroundCall, drop_packets, restore_packets, run_scenario

ROUND_COUNT = 8
READ_SOURCE = """
while True:
    fcntl.lockf(data, fcntl.LOCK_SH, 1)
    mapping[0]
    fcntl.lockf(data, fcntl.LOCK_UN, 1)
"""


def check_unlock(cluster):
    cluster.add_volume("/west", "west")
    cluster.other_client = cluster.connect_client(delegations=False)
    cluster.other_client.open("/index", "x+", permissions=0o666).close()
    data = cluster.other_client.open("/west/data", "x+", permissions=0o666)
    data.write(0, bytes(4096))
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", "-o", "shared_mappings", gid=mount_gid)
    locker, reader = map(cluster.start_agent, ["locker", "reader"])
    locker.run_source(f"index = os.open('{mount_point}/index', os.O_RDWR)")
    reader.run_source(f"data = os.open('{mount_point}/west/data', os.O_RDWR)")
    reader.run_source("mapping = mmap.mmap(data, 0)")

    def append_records():
        for offset in itertools.count(4096):
            data.write(offset, b"x")

    if not IS_CONTROL:
        BackgroundCall(append_records)
    reader.start_source(READ_SOURCE)
    results = []
    for _ in range(ROUND_COUNT):
        locker.run_source("fcntl.lockf(index, fcntl.LOCK_EX)", 60)
        time.sleep(0.5 + random.random() / 2)
        drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
        time.sleep(1.2)
        results.append(locker.try_source("fcntl.lockf(index, fcntl.LOCK_UN) or 'unlocked'", 60))
        restore_packets()
    return set(results) == {"'unlocked'"}, "'unlocked' in each round", results


run_scenario(check_unlock, ["main", "west"])
