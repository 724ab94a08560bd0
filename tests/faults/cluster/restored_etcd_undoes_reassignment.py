#!/usr/bin/env python3
"""A snapshot of etcd from before `add-volume --reassign` gives the volume back to its former group.

/ledgers is reassigned from east to west, where a client stably writes and locks /ledgers/ledger.
etcd is then restored, and the groups are restarted without their keys, as docs/replication.md says.
A new client reads east's abandoned file and gets the lock, and `cluster status` succeeds.
In the end, add-volume with west must bring its file back.

With --control the snapshot is taken after the reassignment.
"""

import shutil

from cluster_harness import IS_CONTROL, run_scenario, wait_until

MAP_KEY = "/rangefs/namespaces/main"


def restore_etcd(cluster, snapshot_path):
    for group in cluster.groups.values():
        group.stop_members()
    cluster.stop_etcd()
    shutil.rmtree(cluster.directory / "etcd")
    data_option = f"--data-dir={cluster.directory / 'etcd'}"
    cluster.run_etcdctl("snapshot", "restore", snapshot_path, data_option)
    cluster.start_etcd()
    cluster.run_etcdctl("del", "--prefix", "/rangefs/groups/")
    for group in cluster.groups.values():
        group.start_members()
    for group in cluster.groups.values():
        group.wait_for_primary()


def check_assignment(cluster):
    snapshot_path = cluster.directory / "etcd.snapshot"
    cluster.add_volume("/ledgers", "east")
    with cluster.connect_client() as client, client.open("/ledgers/ledger", "x+") as file:
        file.write(0, b"east")
    cluster.run_etcdctl("snapshot", "save", snapshot_path)
    cluster.run_etcdctl("del", MAP_KEY)
    wait_until(lambda: b"/ledgers" in cluster.run_etcdctl("get", MAP_KEY))
    cluster.add_volume("/ledgers", "west", "--reassign")
    if IS_CONTROL:
        cluster.run_etcdctl("snapshot", "save", snapshot_path)
    holder = cluster.start_agent("holder")
    holder.run_source("file = rangefs.Client(addresses).open('/ledgers/ledger', 'x+')")
    holder.run_source("lock = file.lock(0, 4096); file.write(0, b'west')")

    restore_etcd(cluster, snapshot_path)
    reader = cluster.start_agent("reader")
    source = "(file := rangefs.Client(addresses).open('/ledgers/ledger', 'r+')).read(0, 4)"
    contents = reader.try_source(source, 30)
    lock_result = reader.try_source("lock = file.lock(0, 4096, timeout=0)", 5)
    status = cluster.run_cluster_command("status")
    if contents != "b'east'":
        cluster.add_volume("/ledgers", "west")
        contents = cluster.start_agent("later").try_source(source, 60)
    return (
        contents == "b'west'",
        "no read returns the abandoned file, and west's file is kept",
        f"read: {contents}; second lock: {'granted' if lock_result == 'None' else lock_result}; "
        f"cluster status exits with {status.returncode}",
    )


run_scenario(check_assignment, ["main", "east", "west"])
