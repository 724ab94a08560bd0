#!/usr/bin/env python3
"""An increment exits with 0, and passes `check --backup`, although its base is damaged.

--control flips no bit.
"""

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    damage_backup_frame,
    run_rangefs,
    run_scenario,
)


def check_chain(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"file = rangefs.Client('{server.address}').open('/ledger', 'c+'); file.write(0, b'first"
        " record')"
    )
    full, increment = workspace.get_path("sunday.rangefs"), workspace.get_path("monday.rangefs")
    server.run_command("backup", full, check=True)
    if not IS_CONTROL:
        damage_backup_frame(full, b"first record")
    writer.run_source("file.write(8192, b'second record')")
    statuses = [
        server.run_command("backup", increment, "--base", full).returncode,
        run_rangefs("check", "--backup", increment).returncode,
        run_rangefs(
            "restore", full, increment, "--data-dir", workspace.get_path("restored")
        ).returncode,
    ]
    return (
        statuses != [0, 0, 1],
        "the restore succeeds, or the backup or its check fails",
        "backup status {}, check status {}, restore status {}".format(*statuses),
    )


run_scenario(check_chain)
