#!/usr/bin/env python3
"""The permissions above a volume at the time of an upgrade also refuse all later snapshots.

/hr has mode 0700, and /hr/payroll is a volume of group east. Release 0.5.0 takes a snapshot, and
the cluster is upgraded. The owner then opens /hr to everyone, and a second snapshot is taken.
Another user reads the live file, but is refused its copy in that snapshot.

--control: /hr is opened before the upgrade.
"""

from cluster_harness import IS_CONTROL, run_scenario, wait_until
from common import PROGRAM, get_program


def upgrade_cluster(cluster):
    for group in cluster.groups.values():
        group.stop_members()
        for member in group.members:
            member.program = PROGRAM
        group.start_members()
        group.wait_for_primary()


def read_later_snapshot(cluster):
    mount_point, _ = cluster.start_mount("mount")
    owner, other = cluster.start_agent("owner"), cluster.start_agent("other")
    owner.run_source("os.setgid(1234); os.setuid(1234); os.umask(0o022)")
    other.run_source("os.setgid(1235); os.setuid(1235)")

    def read_file(agent, path):
        return agent.try_source(f"rangefs.Client(addresses).open('{path}', 'r').read(0, 6)")

    def create_snapshot(name):
        primary = cluster.groups["east"].wait_for_primary()
        primary.run_admin("create-snapshot", name).check_returncode()

    def open_parent():
        owner.run_source(f"os.chmod('{mount_point}/hr', 0o755)")
        wait_until(lambda: read_file(other, "/hr/payroll/rates") == "b'public'")

    owner.run_source(f"os.mkdir('{mount_point}/hr', 0o700)")
    cluster.add_volume("/hr/payroll", "east", "--uid=1234", "--mode=755")
    owner.run_source(f"open('{mount_point}/hr/payroll/rates', 'wb', 0).write(b'public')")
    create_snapshot("earlier")
    if IS_CONTROL:
        open_parent()
    upgrade_cluster(cluster)
    # This waits until the new primary has applied the volume map.
    assert read_file(owner, "/hr/payroll/rates") == "b'public'"
    open_parent()
    create_snapshot("later")
    actual = read_file(other, "/hr/payroll/.snapshot/later/rates")
    return actual == "b'public'", "b'public'", actual


run_scenario(read_later_snapshot, ["main", "east"], program=get_program("0.5.0"))
