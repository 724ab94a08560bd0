#!/usr/bin/env python3
"""After the root group is restored from a backup that predates a volume, that volume cannot be
linked again.

`add-volume` and `cluster status` report success. --control takes the backup after the volume was
added.
"""
import shutil
import signal
import subprocess
import time

from operator_harness import (
    Agent,
    Group,
    IS_CONTROL,
    read_file,
    run_rangefs,
    run_scenario,
    wait_until,
    write_file,
)


def check_volume(workspace):
    options = ["--monitor", "127.0.0.1:0"]
    root = Group(workspace, options=options, names="ab").start()
    Group(
        workspace,
        options=options,
        names="cd",
        settings='root_group = "main"',
        group_name="east",
        port_offset=10,
    ).start_members()
    backup = workspace.get_path("root.rangefs")
    add_arguments = [
        "cluster",
        "add-volume",
        "/east",
        "--group",
        "east",
        "--mode",
        "777",
        "--group-config",
        root.config_path,
    ]
    root.wait_in_sync().run_command("backup", backup, "--skip-volumes", check=True)
    wait_until(
        lambda: run_rangefs(*add_arguments).returncode == 0, description="add-volume succeeds"
    )
    if IS_CONTROL:
        root.wait_in_sync().run_command("backup", backup, "--skip-volumes", check=True)
    mountpoint = workspace.start_mount(root.address)
    write_file(mountpoint + "/east/ledger", b"balance")
    workspace.stop_mount(mountpoint)

    # The steps of "Restore a group that has lost every copy".
    for member in root.members:
        member.stop(signal.SIGKILL)
        shutil.rmtree(member.data_directory)
    subprocess.run(
        ["etcdctl", "--endpoints", "http://127.0.0.1:2379", "del", "/rangefs/groups/main"],
        check=True,
        capture_output=True,
        timeout=30,
    )
    root.members[0].run_command("restore", backup, check=True)
    root.start_members()
    time.sleep(2)
    added = run_rangefs(*add_arguments)
    print(
        f"add-volume again: status {added.returncode}:"
        f" {added.stdout.strip()} {added.stderr.strip()}"
    )
    time.sleep(2)
    status = run_rangefs("cluster", "status", "--group-config", root.config_path)
    print(f"cluster status: status {status.returncode}\n{status.stdout}")
    print(
        "library:",
        Agent(workspace).try_source(
            f"rangefs.Client({root.address.split(',')}).open('/east/ledger', 'r').read(0, 7)"
        ),
    )
    try:
        data = read_file(workspace.start_mount(root.address) + "/east/ledger")
    except OSError as error:
        data = error.strerror
    return (
        data == b"balance",
        "/east/ledger: b'balance'",
        (
            f"/east/ledger: {data}; add-volume status {added.returncode}, cluster status"
            f" {status.returncode}"
        ),
    )


run_scenario(check_volume)
