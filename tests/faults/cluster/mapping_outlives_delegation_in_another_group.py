#!/usr/bin/env python3
"""After a grant, a mapping must show the previous holder's write to a file in another group.

The mapped file is delegated to the mount, which is then cut off from that file's group. The job
reads the mapping once more before the lease ends. Another client locks, writes and unlocks. The
job's next locked read may wait or fail, but must not return the old bytes. With --control the job
does not read the mapping between the disconnection and the end of the lease.
"""

import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

# The mount closes a silent connection after 1.4 s, and then drops its pages.
DISCONNECTION_SECONDS = 3.5


def read_mapping_under_lock(cluster):
    cluster.add_volume("/east", "east", "--mode=777")
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", "-o", "shared_mappings", gid=mount_gid)
    job = cluster.start_agent("job")
    job.run_source(
        f"os.chdir({str(mount_point)!r})\n"
        "guard = os.open('job.lock', os.O_RDWR | os.O_CREAT)\n"
        "ledger = os.open('east/ledger', os.O_RDWR | os.O_CREAT | os.O_SYNC)\n"
        "os.write(ledger, b'old'.ljust(4096)); mapping = mmap.mmap(ledger, 0)\n"
        "def read_record():\n"
        "    fcntl.lockf(guard, fcntl.LOCK_EX)\n"
        "    return mapping[:3]"
    )
    job.run_source("read_record(), fcntl.lockf(guard, fcntl.LOCK_UN)")
    job.run_source("mapping[:3]")
    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['east'].subnet}")
    time.sleep(DISCONNECTION_SECONDS)
    if not IS_CONTROL:
        job.run_source("mapping[:3]")
    with cluster.connect_client() as client, client.open("job.lock") as guard, guard.lock():
        with client.open("east/ledger") as ledger:
            ledger.write(0, b"new")
    call = job.start_source("read_record()")
    call.wait_for_result(4)
    restore_packets()
    actual = call.wait_for_result(20)
    return actual != "b'old'", "b'new'", actual


run_scenario(read_mapping_under_lock, ["main", "east"], ["--lease-seconds=8", "--no-root-squash"])
