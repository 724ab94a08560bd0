#!/usr/bin/env python3
"""`backup` on a standby whose process has died exits with 0, and replaces a newer backup with stale
data.

The group keeps serving meanwhile. --control leaves the standby running.
"""
import signal
import time

from operator_harness import (
    Agent,
    Group,
    IS_CONTROL,
    read_file,
    run_rangefs,
    run_scenario,
    wait_until,
)


def check_backup(workspace):
    group = Group(workspace).start()
    primary = group.wait_in_sync()
    standby = next(member for member in group.members if member is not primary)
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client({group.address.split(',')}); file = client.open('/ledger', 'c+');"
        "file.write(0, b'monday')"
    )
    if not IS_CONTROL:
        time.sleep(0.5)
        standby.stop(signal.SIGKILL)
    writer.run_source("file.write(0, b'friday')")
    backup = workspace.get_path("nightly.rangefs")
    wait_until(group.find_primary).run_command("backup", backup, check=True)
    result = standby.run_command("backup", backup)
    print(f"backup on the standby: status {result.returncode}: {result.stderr.strip()}")
    run_rangefs("restore", backup, "--data-dir", workspace.get_path("restored"), check=True)
    run_rangefs(
        "export",
        workspace.get_path("tree"),
        "--data-dir",
        workspace.get_path("restored"),
        check=True,
    )
    data = read_file(workspace.get_path("tree", "ledger"))
    return (
        data == b"friday",
        "nightly.rangefs restores b'friday' (the command refuses, or has the current data)",
        f"status {result.returncode}; nightly.rangefs restores {data}",
    )


run_scenario(check_backup)
