#!/usr/bin/env python3
"""While etcd has lost the volume map, the groups act as if /private/east had never been a volume.

--read: a user whom the mode of /private denies reads the volume at its group's address.
--chmod: the same, but /private gets that mode after the loss.
--wrong-group: add-volume names another group, which hides the volume's files.
--reassign: the same on purpose, so the volume must be empty.
With --control etcd keeps the map.
"""

import sys

from cluster_harness import IS_CONTROL, run_scenario, wait_until

PATH = "/private/east"
RECORD = repr(b"record")


def has_missed_volume(group):
    primary = group.find_primary()
    return primary and PATH in primary.run_admin("health").stdout


def read_ledger(cluster, group_name, uid):
    addresses = cluster.groups[group_name].get_addresses().split(",")
    program = cluster.start_agent(f"program-{uid}")
    program.run_source(f"os.setgid({uid}); os.setuid({uid})")
    source = f"rangefs.Client({addresses}).open('{PATH}/ledger', 'r').read(0, 6)"
    return program.try_source(source, 60)


def check_volume(cluster):
    client = cluster.connect_client()
    client.make_directory("/private", 0o755 if "--chmod" in sys.argv else 0o700)
    cluster.add_volume(PATH, "east")
    with client.open(PATH + "/ledger", "x+", permissions=0o644) as ledger:
        ledger.write(0, b"record")
    if not IS_CONTROL:
        cluster.run_etcdctl("del", "/rangefs/namespaces/main")
        for group in cluster.groups.values():
            wait_until(lambda: has_missed_volume(group))

    if "--wrong-group" in sys.argv:
        addition = cluster.run_cluster_command("add-volume", PATH, "--group=main")
        print(addition.stdout, addition.stderr)
        if addition.returncode != 0:
            cluster.add_volume(PATH, "east")
        actual = read_ledger(cluster, "main", 0)
        return actual == RECORD, RECORD, actual

    if "--reassign" in sys.argv:
        key = "/rangefs/namespaces/main"
        wait_until(lambda: PATH.encode() in cluster.run_etcdctl("get", key))
        cluster.add_volume(PATH, "main", "--reassign")
        actual = read_ledger(cluster, "main", 0)
        return "FileNotFoundError" in actual, "FileNotFoundError", actual

    if "--chmod" in sys.argv:
        mount_point, _ = cluster.start_mount("mount")
        cluster.start_agent("owner").run_source(f"os.chmod('{mount_point}/private', 0o700)")
    actual = [read_ledger(cluster, "east", uid) for uid in (0, 1234)]
    is_correct = actual[0] == RECORD and "PermissionError" in actual[1]
    return is_correct, "only the owner of /private reads the record", actual


run_scenario(check_volume, ["main", "east"], ["--no-root-squash"])
