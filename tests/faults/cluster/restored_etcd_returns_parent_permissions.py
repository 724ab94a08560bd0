#!/usr/bin/env python3
"""A restore of etcd from a snapshot brings back withdrawn access to a volume.

/private is closed with chmod after a snapshot of etcd, and group east refuses another user in its
volume /private/east. etcd is then restored. East takes the older permissions from the map, and that
user reads a file that was created after the chmod.

To force the order, the root group's packets to etcd are dropped. With --unforced they are not.
With --failover east starts anew after the restore, as the manual says, and changes its primary.
With --upgrade the snapshot is of release 0.5.0, and all members are upgraded after the chmod.
In the end, a chmod must still arrive.
With --control etcd restarts with its current data.
"""

import shutil
import sys
import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until
from common import PROGRAM, get_program, poll_until

IS_UPGRADED = "--upgrade" in sys.argv


def upgrade_cluster(cluster):
    for group in cluster.groups.values():
        group.stop_members()
        for member in group.members:
            member.program = PROGRAM
        group.start_members()
    for group in cluster.groups.values():
        group.wait_for_primary()
    cluster.add_volume("/later", "east")  # Both primaries have applied the map since.


def change_primary(cluster, group):
    # A group refuses a switchover if it has changed its key since the snapshot.
    group.stop_members()
    cluster.run_etcdctl("del", f"/rangefs/groups/{group.name}")
    group.start_members()
    primary = group.wait_for_primary()
    group.move_primary(next(member for member in group.members if member is not primary))


def check_access(cluster):
    mount_point, _ = cluster.start_mount("mount", "-o", "allow_other")
    owner, other = cluster.start_agent("owner"), cluster.start_agent("other")
    owner.run_source("os.setgid(1234); os.setuid(1234); os.umask(0o022)")
    other.run_source("os.setgid(1235); os.setuid(1235)")
    owner.run_source(f"os.mkdir('{mount_point}/private', 0o755)")
    cluster.add_volume("/private/east", "east")
    addresses = cluster.groups["east"].get_addresses().split(",")
    connect_source = f"rangefs.Client({addresses})"
    listing_source = f"{connect_source}.list_directory('/private/east')"
    wait_until(lambda: other.try_source(listing_source) == "[]")
    snapshot_path = cluster.directory / "etcd.snapshot"
    cluster.run_etcdctl("snapshot", "save", snapshot_path)
    owner.run_source(f"os.chmod('{mount_point}/private', 0o700)")
    owner.run_source(f"open('{mount_point}/private/east/salaries', 'wb', 0).write(b'secret')")

    def is_served():
        source = f"{connect_source}.open('/private/east/salaries', 'r').read(0, 6)"
        return other.try_source(source) == "b'secret'"

    if IS_UPGRADED:
        upgrade_cluster(cluster)
    assert not is_served(), "the user was served before the restore"
    cluster.stop_etcd()
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "etcd")
        data_option = f"--data-dir={cluster.directory / 'etcd'}"
        cluster.run_etcdctl("snapshot", "restore", snapshot_path, data_option)
    if "--unforced" not in sys.argv:
        members = cluster.root.members
        drop_packets(*(f"meta skgid {member.process_gid} tcp dport 2379" for member in members))
    cluster.start_etcd()
    if "--failover" in sys.argv:
        change_primary(cluster, cluster.groups["east"])
    actual = "served" if poll_until(is_served, 10) else "refused"
    start_time = time.monotonic()
    if actual == "served":
        poll_until(lambda: not is_served(), 10)
        print(f"served for at least {time.monotonic() - start_time:.1f} s")
    if "--unforced" not in sys.argv:
        restore_packets()
    owner.run_source(f"os.chmod('{mount_point}/private', 0o755)")
    wait_until(is_served)
    owner.run_source(f"os.chmod('{mount_point}/private', 0o700)")
    if is_served():
        actual = "served after a later chmod"
    return actual == "refused", "the user is refused", f"the user is {actual}"


run_scenario(
    check_access, ["main", "east"], program=get_program("0.5.0") if IS_UPGRADED else PROGRAM
)
