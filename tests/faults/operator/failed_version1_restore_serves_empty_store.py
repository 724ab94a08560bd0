#!/usr/bin/env python3
"""After the failed restore of a 0.1.0 backup, the server starts with an empty store.

The backup ends within its first chunk, as when its pipe breaks. --control truncates a backup of
the current version instead.
"""
import os

from operator_harness import IS_CONTROL, Server, extract_fixture, run_scenario, wait_until


def check_start(workspace):
    backup_path = extract_fixture("0.1.0", "imported-ledger", workspace.get_path("old")) + "/backup"
    if IS_CONTROL:
        os.remove(backup_path)
        old_server = Server(workspace, "current")
        old_server.start().stop()
        old_server.run_command("backup", backup_path, check=True)
    os.truncate(backup_path, os.path.getsize(backup_path) - 10 if IS_CONTROL else 60)
    server = Server(workspace)
    print("restore:", server.run_command("restore", backup_path).stderr.strip())
    server.start(waits=False)
    wait_until(
        lambda: server.process.poll() is not None or "listening on" in server.read_log(),
        description="the server starts or exits",
    )
    return server.process.poll() == 1, "the server refuses to start", server.read_log()[-100:]


run_scenario(check_start)
