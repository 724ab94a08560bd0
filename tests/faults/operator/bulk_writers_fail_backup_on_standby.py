#!/usr/bin/env python3
"""Unstable bulk writes make the backup of a snapshot on an in-sync standby fail, without a fault.

Each standby writes a backup to a pipe whose reader pauses for 12 s. Meanwhile three programs
overwrite 8 MiB each, as fast as the primary accepts it. A standby leaves the voters and falls more
than one log behind, and its catch-up by a snapshot closes the store. The disks have free space.

--control: each program writes 10 MiB/s.
"""
import os
import subprocess
import time

import rangefs
from operator_harness import IS_CONTROL, Agent, Group, get_program, run_scenario

WRITER_SOURCE = """
file, data = rangefs.Client({address!r}).open('/bulk{index}', 'c+'), os.urandom(1 << 20)
deadline = time.monotonic() + 12
while time.monotonic() < deadline:
    for block_index in range(8):
        file.write(block_index << 20, data, stable=False)
        time.sleep({pause_seconds})
"""


def check_backups(workspace):
    group = Group(workspace, options=["--no-root-squash", "--log-size-mib", "512"]).start()
    with rangefs.Client(group.address) as client, client.open("/ledger", "c+") as file:
        file.write(0, os.urandom(32 << 20))
    primary = group.wait_in_sync()
    primary.run_command("admin", "create-snapshot", "daily", check=True)
    time.sleep(1)
    command = [get_program(), "backup", "-", "--snapshot", "daily", "--data-dir"]
    backups = [
        workspace.spawn_process(
            [*command, member.data_directory], stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        for member in group.members
        if member is not primary
    ]
    for backup in backups:
        backup.stdout.read(1)
    writers = [Agent(workspace) for _ in range(3)]
    for index, writer in enumerate(writers):
        settings = dict(address=group.address, index=index, pause_seconds=0.1 * IS_CONTROL)
        writer.send_source(WRITER_SOURCE.format(**settings))
    print([writer.receive_result(60) for writer in writers])
    outputs = [backup.communicate(timeout=60)[1].decode().splitlines()[-1] for backup in backups]
    statuses = [backup.returncode for backup in backups]
    return statuses == [0, 0], "statuses=[0, 0]", f"statuses={statuses} outputs={outputs}"


run_scenario(check_backups)
