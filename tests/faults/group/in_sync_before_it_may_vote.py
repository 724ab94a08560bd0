#!/usr/bin/env python3
"""A restarted standby that `admin group` shows in sync can take over.

It needs a heartbeat of the new primary for that, and a long lease makes those rare. All members
restart, and the primary stops at the first such report. --control waits 2 s after the report.
"""

import signal
import time

from group_harness import IS_CONTROL, poll_until, run_scenario


def run_test(group):
    group.group_settings = [
        "primary_lease_milliseconds = 3000",
        "standby_timeout_milliseconds = 1500",
    ]
    group.start_group("abc")
    group.kill_processes("abc")
    group.start_members("abc")
    deadline = time.monotonic() + 60
    while not (primary := group.find_primary("abc")) and time.monotonic() < deadline:
        continue
    if IS_CONTROL:
        time.sleep(2)
    group.send_signal(primary, signal.SIGSTOP)
    survivors = [name for name in "abc" if name != primary]
    successor = poll_until(lambda: group.find_primary(candidates=survivors), 30)
    return bool(successor), "a takeover", [group.describe_member(name) for name in survivors]


run_scenario(run_test)
