#!/usr/bin/env python3
"""The documented remedy for a damaged history (delete the snapshots, stop, `rangefs check`) fails
if done within 30 s.

--control waits for a checkpoint before it stops the server.
"""
import time

from history_store import archive_snapshot
from store_harness import BLOCK_SIZE, IS_CONTROL, MIB, Server, flip_bit, run_scenario, poll_until


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(1000) + "/data").start()
    archive_snapshot(server, server.connect(), b"o" * MIB, b"n" * BLOCK_SIZE)
    flip_bit(server.data_directory + "/history.0", 100)
    assert (
        server.run_command("backup", workspace.path + "/backup", "--snapshot", "old").returncode
        == 1
    )
    time.sleep(1)
    server.run_admin("delete-snapshot", "old")
    assert poll_until(lambda: server.get_health()[0] == 0, 15)
    if IS_CONTROL:
        assert poll_until(lambda: server.get_metrics()["log_used_bytes"] == 0, 40, 1)
    server.stop()
    checks = [server.run_command("check") for _ in range(3)]
    return (
        checks[-1].returncode == 0,
        "the third `rangefs check` passes",
        (
            f"exit statuses {[check.returncode for check in checks]}:"
            f" {checks[-1].stdout.splitlines()[0]}"
        ),
    )


run_scenario(run)
