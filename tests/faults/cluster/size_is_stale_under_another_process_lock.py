#!/usr/bin/env python3
"""Under another process's lock, sendfile misses a stable append in an unreachable group.

A lock on /east/index guards /west/data. The mount cannot reach group west while a library program
appends under the lock. A coordinator on the mount, which does not have /west/data open, then takes
the lock, and its worker copies the record. With --control the coordinator has that file open too.
With --writable the worker has it open for writing too, and with --append in append mode.
With --late-append it has it open for writing, and appends with RWF_APPEND during the outage instead
of copying. That must leave the right file position.
"""

import sys

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

LOCK_SOURCE = "fcntl.lockf(index, fcntl.LOCK_EX)"
COPY_SOURCE = "os.sendfile(os.pipe()[1], data, {offset}, 4096)"


def check_size(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    index = client.open("/east/index", "x+", permissions=0o666)
    data = client.open("/west/data", "x+", permissions=0o666)
    data.write(0, b"first,")
    mount_gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=mount_gid)
    coordinator, worker = cluster.start_agent("coordinator"), cluster.start_agent("worker")
    coordinator.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR)")
    flags = "os.O_RDWR" if {"--writable", "--late-append"} & set(sys.argv) else "os.O_RDONLY"
    if "--append" in sys.argv:
        flags = "os.O_RDWR | os.O_APPEND"
    for agent in (worker, coordinator) if IS_CONTROL else (worker,):
        agent.run_source(f"data = os.open('{mount_point}/west/data', {flags})")
    coordinator.run_source(LOCK_SOURCE)
    worker.run_source(COPY_SOURCE.format(offset=0))
    coordinator.run_source("fcntl.lockf(index, fcntl.LOCK_UN)")

    drop_packets(f"meta skgid {mount_gid} ip daddr {cluster.groups['west'].subnet}")
    with index.lock():
        data.write(6, b"second")

    lock_call = coordinator.start_source(LOCK_SOURCE)
    lock_call.wait_for_result(5)
    is_granted_in_outage = lock_call.is_finished()
    if not is_granted_in_outage:
        restore_packets()
    assert lock_call.wait_for_result(30) == "None", lock_call.result
    if "--late-append" in sys.argv:
        # Python repeats the call after EINTR.
        append_call = worker.start_source("os.pwritev(data, [b',third'], -1, os.RWF_APPEND)")
        append_call.wait_for_result(1)
        if is_granted_in_outage:
            restore_packets()
        assert append_call.wait_for_result(60) == "6", append_call.result
        result = worker.try_source("os.lseek(data, 0, os.SEEK_CUR), os.pread(data, 99, 0)", 30)
        expected = repr((18, b"first,second,third"))
        return result == expected, expected, result
    result = worker.try_source(COPY_SOURCE.format(offset=6), 5)
    if is_granted_in_outage:
        restore_packets()
    return result != "0", "sendfile copies 6 bytes, waits or fails", f"it returns {result}"


run_scenario(check_size, ["main", "east", "west"])
