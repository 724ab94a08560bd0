#!/usr/bin/env python3
"""The snapshots that 0.5.0 took do not keep the permissions above a volume after the upgrade.

/hr has mode 0700, and /hr/payroll is a volume of group east. The cluster takes a snapshot, and is
upgraded while /hr still has that mode. The owner then deletes the confidential file and opens /hr
to everyone. Another user reads the file from /hr/payroll/.snapshot, although it could reach that
file at no time, and although this version has seen the mode 0700.

--control: the snapshot is taken after the upgrade.
"""

import signal

import cluster_harness
from cluster_harness import IS_CONTROL, run_scenario, wait_until
from common import PROGRAM, get_program


def upgrade_cluster(cluster):
    cluster_harness.PROGRAM = PROGRAM
    for group in cluster.groups.values():
        group.stop_members(signal.SIGKILL)
        group.start_members()
        group.wait_for_primary()


def create_snapshot(cluster):
    primary = cluster.groups["east"].wait_for_primary()
    primary.run_admin("create-snapshot", "daily").check_returncode()


def read_deleted_file(cluster):
    mount_point, _ = cluster.start_mount("mount")
    directory = f"{mount_point}/hr/payroll"
    owner, other = cluster.start_agent("owner"), cluster.start_agent("other")
    owner.run_source("os.setgid(1234); os.setuid(1234)")
    other.run_source("os.setgid(1235); os.setuid(1235)")
    owner.run_source(f"os.mkdir('{mount_point}/hr', 0o700)")
    cluster.add_volume("/hr/payroll", "east", "--uid=1234", "--mode=755")
    owner.run_source(f"os.umask(0o022); open('{directory}/salaries', 'wb', 0).write(b'secret')")
    if not IS_CONTROL:
        create_snapshot(cluster)
    upgrade_cluster(cluster)
    # This waits until the new primary has applied the volume map.
    owner.run_source("rangefs.Client(addresses).list_directory('/hr/payroll')")
    if IS_CONTROL:
        create_snapshot(cluster)
    owner.run_source(f"os.unlink('{directory}/salaries'); os.chmod('{mount_point}/hr', 0o755)")
    # A grant takes up to 1 s to reach the volume's group.
    listing = "rangefs.Client(addresses).list_directory('/hr/payroll')"
    wait_until(lambda: other.try_source(listing) == "[]")
    actual = other.try_source(f"open('{directory}/.snapshot/daily/salaries', 'rb').read()")
    return "secret" not in actual, "PermissionError", actual


cluster_harness.PROGRAM = get_program("0.5.0")
run_scenario(read_deleted_file, ["main", "east"])
