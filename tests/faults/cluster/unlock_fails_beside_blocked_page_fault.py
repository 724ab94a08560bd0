#!/usr/bin/env python3
"""An unlock in one group fails while an unrelated process's page fault waits for another group.

No process stores into the mapping, and the locker has no file in group west. The mount is cut off
from west just before the reader's page fault. With --control the reader touches no page.
"""

import time

from cluster_harness import IS_CONTROL, drop_packets, run_scenario


def check_unlock(cluster):
    cluster.add_volume("/west", "west")
    with cluster.connect_client(delegations=False) as client:
        client.open("/index", "x+", permissions=0o666).close()
        with client.open("/west/data", "x+", permissions=0o666) as data:
            data.write(0, bytes(1 << 20))
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", "-o", "shared_mappings", gid=mount_gid)
    cluster.other_client = cluster.connect_client(delegations=False)
    cluster.other_file = cluster.other_client.open("/west/data")  # Prevents a delegation.
    locker, reader = map(cluster.start_agent, ["locker", "reader"])
    locker.run_source(f"index = os.open('{mount_point}/index', os.O_RDWR)")
    reader.run_source(f"mapping = mmap.mmap(os.open('{mount_point}/west/data', os.O_RDWR), 0)")
    reader.run_source("mapping[0]")
    locker.run_source("fcntl.lockf(index, fcntl.LOCK_EX)")
    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    if not IS_CONTROL:
        reader.start_source("mapping[-1]")
    time.sleep(1.5)  # The mount drops the file's pages after 0.8 s without a heartbeat.
    actual = locker.try_source("fcntl.lockf(index, fcntl.LOCK_UN) or 'unlocked'", 60)
    return actual == "'unlocked'", "'unlocked'", actual


run_scenario(check_unlock, ["main", "west"])
