#!/usr/bin/env python3
"""A backup that overlaps the migration from 0.1.0 can save a file as one hole, and exit with 0.

One lseek(SEEK_DATA) of the backup is delayed until the migration has shortened that data file.
--control delays nothing.
"""
import os
import subprocess

from store_harness import DiskFaults, IS_CONTROL, MIB, Server, run_scenario, wait_until

FILE_SIZE = 200 * MIB


def run(workspace):
    disk = workspace.mount_tmpfs(2600)
    os.mkdir(disk + "/source")
    expected_data = os.urandom(MIB) * (FILE_SIZE // MIB)
    with open(disk + "/source/ledger", "wb") as file:
        file.write(expected_data)
    subprocess.run(
        [
            os.environ["RANGEFS_0_1_0"] + "/build/rangefs",
            "import",
            disk + "/source",
            "--data-dir",
            disk + "/data",
        ],
        check=True,
        timeout=60,
    )
    faults = DiskFaults(workspace)
    server = Server(workspace, disk + "/data", environment=faults.environment).start()
    assert wait_until(lambda: os.path.exists(disk + "/data/blocks/0"), 10, 0.01)
    if not IS_CONTROL:
        faults.set_rule(0, faults.SEEK, "", error_number=0, count=1, delay_ms=6000)
    backup = server.run_command("backup", disk + "/backup")
    assert IS_CONTROL or faults.get_hit_count(0) == 1
    server.stop()
    expected = "a failed backup, or one that restores the file's 200 MiB"
    if backup.returncode != 0:
        return True, expected, backup.stdout.strip()
    restored_server = Server(workspace, disk + "/restored")
    assert restored_server.run_command("restore", disk + "/backup").returncode == 0
    client = restored_server.start().connect()
    data = client.read_data(client.lookup_name("ledger"), 0, FILE_SIZE)
    return (
        data == expected_data,
        expected,
        (
            "backup and restore exit with 0; the backup has"
            f" {os.path.getsize(disk + '/backup')} bytes; {data.count(0)} of {len(data)} restored"
            " bytes are zero"
        ),
    )


run_scenario(run)
