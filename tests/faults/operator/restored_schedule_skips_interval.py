#!/usr/bin/env python3
"""After a whole restore, a schedule takes no snapshot until its next interval, and has none.

The backup has the schedule's last interval, but not its snapshot. --control only restarts.
"""
import shutil

from common import poll_until
from operator_harness import IS_CONTROL, Server, run_scenario, wait_until


def check_schedule(workspace):
    server = Server(workspace, options=["--lease-seconds", "2"]).start()

    def list_snapshots():
        return server.call_admin("snapshots")["snapshots"]

    arguments = ["monthly", "--every", "30d", "--keep", "12"]
    server.run_command("admin", "set-snapshot-schedule", *arguments, check=True)
    wait_until(list_snapshots, description="the first snapshot")
    server.stop()
    server.start()
    backup_path = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup_path, check=True)
    server.stop()
    if not IS_CONTROL:
        shutil.rmtree(server.data_directory)
        server.run_command("restore", backup_path, check=True)
    server.start()
    poll_until(list_snapshots, 8)
    report = server.call_admin("snapshots")
    return bool(report["snapshots"]), "a snapshot of the current interval", report


run_scenario(check_schedule)
