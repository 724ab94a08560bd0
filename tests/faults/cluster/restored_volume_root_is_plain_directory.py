#!/usr/bin/env python3
"""`restore --path` recreates the root group's own volume as a plain directory.

The root group is first restored from a backup that predates the volume. `cluster status` then
reports no error, but after the loss of etcd's data the documented `add-volume` fails.
The script runs `add-volume` if the restore asks for it. --control runs it before the restore.
"""

import shutil
import subprocess

from cluster_harness import ETCD_URL, IS_CONTROL, run_program, run_scenario, wait_until


def check_volume(cluster):
    group = cluster.root

    def run_on_primary(*arguments):
        data_directory = group.wait_for_primary().data_directory
        return run_program(*arguments, "--data-dir", data_directory).returncode == 0

    assert run_on_primary("backup", cluster.directory / "older")
    cluster.add_volume("/own", "main")
    with cluster.connect_client() as client:
        client.open("/own/ledger", "c+").close()
    assert run_on_primary("backup", cluster.directory / "newer")
    group.stop_members()
    for member in group.members:
        shutil.rmtree(member.data_directory)
    command = ["etcdctl", f"--endpoints={ETCD_URL}", "del", "/rangefs/groups/main"]
    subprocess.run(command, check=True, capture_output=True, timeout=20)
    data_directory = group.members[0].data_directory
    run_program("restore", cluster.directory / "older", "--data-dir", data_directory)
    group.start_members()
    wait_until(lambda: "root directory is missing" in cluster.run_cluster_command("status").stdout)
    if IS_CONTROL:
        cluster.add_volume("/own", "main")

    def restore_volume():
        arguments = ["--path", "/own", "--data-dir", group.wait_for_primary().data_directory]
        result = run_program("restore", cluster.directory / "newer", *arguments)
        if "add-volume" in result.stderr:
            cluster.add_volume("/own", "main")
        return result.returncode == 0

    wait_until(restore_volume)

    group.stop_members()
    cluster.stop_etcd()
    shutil.rmtree(cluster.directory / "etcd")
    cluster.start_cluster()
    try:
        cluster.add_volume("/own", "main")
    except RuntimeError as error:
        return False, "add-volume succeeds", str(error).strip()
    return True, "add-volume succeeds", "it succeeded"


run_scenario(check_volume, ["main"], ["--lease-seconds=2"])
