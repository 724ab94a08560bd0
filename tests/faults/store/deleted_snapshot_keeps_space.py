#!/usr/bin/env python3
"""One failed read of history.0 after `delete-snapshot` keeps that file's old blocks allocated.

Neither time, a restart nor `rangefs check` frees them. --control has no read error.
"""

from history_store import archive_snapshot
from store_harness import BLOCK_SIZE, DiskFaults, IS_CONTROL, MIB, Server, run_scenario, poll_until


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(
        workspace, workspace.mount_tmpfs(1000) + "/data", environment=faults.environment
    ).start()
    archive_snapshot(server, server.connect(), b"o" * (100 * MIB), b"n" * BLOCK_SIZE)

    def get_used_mib():
        return server.get_metrics()["pool_used_bytes"] / MIB

    if not IS_CONTROL:
        faults.set_rule(0, faults.READ, "/history.0", count=1)
    server.run_admin("delete-snapshot", "old")
    poll_until(lambda: get_used_mib() < 50, 70, 1)
    print(
        f"failed reads: {faults.get_hit_count(0)}; pool_used={get_used_mib():.0f} MiB;"
        f" health={server.get_health()}"
    )
    server.stop()
    print("check:", server.run_command("check").stdout.strip())
    server.start()
    poll_until(lambda: get_used_mib() < 50, 5)
    return (
        get_used_mib() < 50,
        "the pool uses about 1 MiB once no snapshot exists",
        f"pool_used={get_used_mib():.0f} MiB after the deletion, `rangefs check` and a restart",
    )


run_scenario(run)
