#!/usr/bin/env python3
"""A backup that overlaps the migration from 0.1.0 can save a file as one hole, and exit with 0.

One lseek(SEEK_DATA) of the backup is delayed until the migration has shortened that data file.
--control delays nothing.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from store_harness import DiskFaults, IS_CONTROL, MIB, Server, run_scenario, poll_until

sys.path.append(str(Path(__file__).parents[2] / "upgrade"))
from release_fixtures import extract_store  # noqa: E402

FILE_SIZE = 200 * MIB


def run(workspace):
    disk = workspace.mount_tmpfs(2600)
    extract_store("0.1.0", "ledger-of-200-mib", disk + "/data")
    # A data file of 0.1.0 has the plain bytes, and no checksum.
    expected_data = os.urandom(MIB) * (FILE_SIZE // MIB)
    [data_path] = Path(disk, "data/data").iterdir()
    data_path.write_bytes(expected_data)
    faults = DiskFaults(workspace)
    # The migration waits in its first writeback until the backup has reached the data file.
    faults.set_rule(1, faults.WRITEBACK, "/blocks/0", error_number=0, delay_ms=60000)
    server = Server(workspace, disk + "/data", environment=faults.environment).start()
    assert poll_until(lambda: faults.get_hit_count(1) > 0, 60)
    delay_ms = 0 if IS_CONTROL else 60000
    faults.set_rule(0, faults.SEEK, "", error_number=0, count=1, delay_ms=delay_ms)
    with ThreadPoolExecutor() as pool:
        pending_backup = pool.submit(server.run_command, "backup", disk + "/backup")
        assert poll_until(lambda: faults.get_hit_count(0) == 1, 60)
        faults.clear_rule(1)
        assert poll_until(lambda: not os.path.exists(disk + "/data/data"), 60)
        faults.clear_rule(0)
    backup = pending_backup.result()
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
