#!/usr/bin/env python3
"""A volume cannot be attached again after the root group is restored.

The root group is restored, as docs/replication.md describes, from a backup that precedes the volume
/east. add-volume and cluster status then report the volume as active, but it stays unreachable.
With --control the backup follows add-volume.
"""

import os
import shutil
import subprocess

from cluster_harness import ETCD_URL, IS_CONTROL, run_program, run_scenario


def check_restore(cluster):
    root = cluster.root
    backup_path = cluster.directory / "root.backup"
    if IS_CONTROL:
        cluster.add_volume("/east", "east")
    data_directory = root.wait_for_primary().data_directory
    run_program(
        "backup", backup_path, "--skip-volumes", "--data-dir", data_directory
    ).check_returncode()
    cluster.add_volume("/east", "east")
    old_program = cluster.start_agent("old")
    old_program.run_source(
        "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'x+')"
    )
    old_program.run_source("lock = ledger.lock(); ledger.write(0, b'record')")

    root.stop_members()
    for member in root.members:
        shutil.rmtree(member.data_directory)
    subprocess.run(
        ["etcdctl", f"--endpoints={ETCD_URL}", "del", "/rangefs/groups/main"],
        env={**os.environ, "ETCDCTL_API": "3"},
        check=True,
        capture_output=True,
        timeout=10,
    )
    run_program(
        "restore", backup_path, "--data-dir", root.members[0].data_directory
    ).check_returncode()
    root.start_members()
    root.wait_for_primary()

    addition = cluster.run_cluster_command("add-volume", "/east", "--group=east")
    print(
        f"add-volume: exit code {addition.returncode}:"
        f" {addition.stdout.strip()} {addition.stderr.strip()}"
    )
    print("cluster status: exit code", cluster.run_cluster_command("status").returncode)
    new_program = cluster.start_agent("new")
    new_program.run_source("client = rangefs.Client(addresses)")
    actual = new_program.try_source("client.open('/east/ledger', 'r').read(0, 6)")
    if "FileNotFoundError" in actual:
        new_program.try_source(
            "client.make_directory('/east'); ledger = client.open('/east/ledger', 'c+')"
        )
        print(
            "a second exclusive lock on /east/ledger:",
            new_program.try_source("(lock := ledger.lock(timeout=0)) and 'granted'"),
        )
        print(
            "the first holder writes:",
            old_program.try_source("ledger.write(0, b'record') or 'done'"),
        )
    return (
        actual == "b'record'" or addition.returncode != 0,
        "b'record', or an error from add-volume",
        actual,
    )


run_scenario(check_restore, ["main", "east"])
