#!/usr/bin/env python3
"""A schedule deletes one of its newest `--keep` snapshots, and keeps an older one.

By default the clock goes back by two minutes, just after the daily snapshot at 00:00. The schedule
then deletes the snapshot of the day before, although that is not its oldest. With --control the
clock advances instead.

With --longer-interval no clock is wrong: `--every 1h --keep 24` becomes `--every 1d --keep 3`, and
the schedule deletes today's snapshots first. With --control only `--keep` changes.
Each time is a restart with a shifted CLOCK_REALTIME.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from operator_harness import IS_CONTROL, Server, run_scenario, wait_until

MINUTE_SECONDS, HOUR_SECONDS, DAY_SECONDS = 60, 3600, 86400
KEEP_COUNT = 3


def check_schedule(workspace):
    library = workspace.get_path("shifted_clock.so")
    source = Path(__file__).with_name("shifted_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    midnight = (int(time.time()) // DAY_SECONDS + 2) * DAY_SECONDS
    server = Server(workspace)
    created_names = []

    def start_server(offset_seconds):
        if server.process:
            server.stop()
        shift = str(midnight + offset_seconds - int(time.time()))
        server.start(env=dict(os.environ, LD_PRELOAD=library, CLOCK_SHIFT_SECONDS=shift))

    def set_schedule(interval, keep_count):
        arguments = ["auto", "--every", interval, "--keep", str(keep_count)]
        server.run_command("admin", "set-snapshot-schedule", *arguments, check=True)

    def wait_for_schedule(offset_seconds):
        """Returns the snapshots' names, once the schedule has run for the current interval."""
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(midnight + offset_seconds))
        wait_until(lambda: server.call_admin("snapshots")["schedules"][0]["next"] > now)
        names = [row["name"] for row in server.call_admin("snapshots")["snapshots"]]
        created_names.extend(name for name in names if name not in created_names)
        return names

    def run_at(offset_seconds):
        start_server(offset_seconds)
        return wait_for_schedule(offset_seconds)

    if "--longer-interval" in sys.argv:
        offsets = [hour * HOUR_SECONDS + MINUTE_SECONDS for hour in range(-2, 3)]
        first_schedule = ("1h", 24)
    else:
        offsets = [day * DAY_SECONDS + MINUTE_SECONDS for day in range(-2, 1)]
        first_schedule = ("1d", KEEP_COUNT)
    start_server(offsets[0])
    set_schedule(*first_schedule)
    wait_for_schedule(offsets[0])
    for offset in offsets[1:]:
        run_at(offset)
    if "--longer-interval" in sys.argv:
        set_schedule("1h" if IS_CONTROL else "1d", KEEP_COUNT)
        names = run_at(offsets[-1] + HOUR_SECONDS)
    else:
        names = run_at((3 if IS_CONTROL else -1) * MINUTE_SECONDS)
    expected_names = created_names[-KEEP_COUNT:]
    return names == expected_names, f"snapshots={expected_names}", f"snapshots={names}"


run_scenario(check_schedule)
