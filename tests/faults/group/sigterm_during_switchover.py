#!/usr/bin/env python3
"""SIGTERM during `admin switchover` takes 13 s, and the command says that no member serves.

The successor serves meanwhile. The signal must arrive between the handover and the successor's
first lease, so the script makes several attempts. With --control it follows the command's end.
"""

import signal
import time

import common
from group_harness import IS_CONTROL, run_scenario

ATTEMPT_COUNT = 10


def run_test(group):
    group.start_group("abc")
    for index in range(ATTEMPT_COUNT):
        primary = group.wait_for_primary()
        log_size = len(group.read_log(primary))
        call = common.BackgroundCall(lambda: group.run_command(primary, "admin", "switchover"))
        while not call.is_finished():
            if not IS_CONTROL and "voters" in group.read_log(primary)[log_size:]:
                break  # The primary has adopted the next epoch.
            time.sleep(0.0005)
        start_time = time.monotonic()
        group.send_signal(primary, signal.SIGTERM)
        successors = [name for name in "abc" if name != primary]
        successor = group.wait_for_primary(successors)
        serving_seconds = time.monotonic() - start_time
        group.processes[primary].wait(60)
        error = call.wait_for_result(30).stderr.strip()
        if "no member serves" in error:
            break
        group.start_members(primary)
    return (
        "no member serves" not in error,
        "no report that nobody serves",
        f"attempt {index}: {error!r}; {successor} served after {serving_seconds:.1f} s, and "
        f"{primary} exited after {time.monotonic() - start_time:.1f} s",
    )


run_scenario(run_test)
