#!/usr/bin/env python3
"""A switchover just after etcd has stopped is accepted, and the group then has no primary.

--pause uses SIGSTOP instead of SIGKILL. --control waits 3 s before the switchover.
"""

import signal
import sys
import time

from group_harness import IS_CONTROL, poll_until, run_scenario


def run_test(group):
    group.start_group("abc")
    time.sleep(2)
    if "--pause" in sys.argv:
        group.send_signal(["etcd"], signal.SIGSTOP)
    else:
        group.kill_processes(["etcd"])
    time.sleep(3 if IS_CONTROL else 0)
    result = group.run_command("a", "admin", "switchover")
    primary = poll_until(group.find_primary, 15)
    return (
        primary is not None,
        "the switchover is refused, and a keeps serving",
        f"primary={primary} after 15 s; switchover: {result.stderr.strip()}; "
        + group.describe_member("b"),
    )


run_scenario(run_test)
