#!/usr/bin/env python3
"""At 1,000 snapshots a schedule neither takes nor deletes any, even after its --keep is lowered.

The snapshots with the schedule's names stand for those of --keep 999, and one other fills the last
slot. --control has no other snapshot.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from common.waiting import poll_until
from operator_harness import IS_CONTROL, Server, run_scenario

KEEP_COUNT = 3


def check_schedule(workspace):
    server = Server(workspace).start()
    times = [time.gmtime(time.time() - 3600 * index) for index in range(2, 1001)]
    names = [time.strftime("hourly.%Y-%m-%dT%H00Z", start_time) for start_time in times]
    if not IS_CONTROL:
        names.append("before-close")
    with ThreadPoolExecutor(4) as pool:
        list(
            pool.map(
                lambda name: server.run_command("admin", "create-snapshot", name, check=True), names
            )
        )
    arguments = ["hourly", "--every", "1h", "--keep", KEEP_COUNT]
    server.run_command("admin", "set-snapshot-schedule", *arguments, check=True)

    def count_snapshots():
        rows = server.call_admin("snapshots")["snapshots"]
        return sum(row["name"].startswith("hourly.") for row in rows)

    poll_until(lambda: count_snapshots() == KEEP_COUNT, timeout=8, interval=0.5)
    snapshot_count = count_snapshots()
    return (
        snapshot_count == KEEP_COUNT,
        f"the schedule keeps {KEEP_COUNT} snapshots",
        f"{snapshot_count=}, warnings={server.call_admin('health')['warnings']}",
    )


run_scenario(check_schedule)
