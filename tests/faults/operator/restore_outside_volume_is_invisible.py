#!/usr/bin/env python3
"""On a volume's group, `restore --path /east --to /east.old` exits with 0, but no client can reach
the result.

--control restores to /east/old.
"""
import os

from operator_harness import Group, IS_CONTROL, run_rangefs, run_scenario, wait_until, write_file


def check_restore(workspace):
    options = ["--monitor", "127.0.0.1:0"]
    root = Group(workspace, options=options, names="ab").start()
    east = Group(
        workspace,
        options=options,
        names="cd",
        settings='root_group = "main"',
        group_name="east",
        port_offset=10,
    ).start_members()
    wait_until(
        lambda: run_rangefs(
            "cluster",
            "add-volume",
            "/east",
            "--group",
            "east",
            "--mode",
            "777",
            "--group-config",
            root.config_path,
        ).returncode
        == 0,
        description="add-volume",
    )
    mountpoint = workspace.start_mount(root.address)
    write_file(mountpoint + "/east/ledger", b"balance")
    primary = east.wait_in_sync()
    primary.run_command("admin", "create-snapshot", "sunday", check=True)
    target = "/east/old" if IS_CONTROL else "/east.old"
    result = primary.run_command(
        "restore", "--snapshot", "sunday", "--path", "/east", "--to", target
    )
    exists = os.path.exists(f"{mountpoint}{target}/ledger")
    return (
        exists or result.returncode != 0,
        f"{target}/ledger exists, or the restore fails",
        f"status {result.returncode} ({result.stderr.strip()}); {target}/ledger exists: {exists}",
    )


run_scenario(check_restore)
