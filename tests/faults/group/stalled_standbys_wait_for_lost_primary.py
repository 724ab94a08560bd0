#!/usr/bin/env python3
"""On a majority, standbys that stall after the loss of their primary never elect a successor.

Both have every commit and reach each other and etcd. Each reports its disk as unverified to the
other, because the lost primary was silent when the stall began.

etcd is paused from the loss until the end of the stall, so that no election precedes the stall.
With --unforced it is not, and the stall begins 0.25 s after the primary has gone silent.
With --control the standbys do not stall. Pass --commit-majority.
"""

import signal
import sys
import time

from group_harness import IS_CONTROL, poll_until, run_scenario

IS_FORCED = "--unforced" not in sys.argv


def run_test(group):
    group.use_default_timing()
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "x+") as file:
        file.write(0, b"posted")
    group.move_primary("a")
    if IS_FORCED:
        group.send_signal(["etcd"], signal.SIGSTOP)
        time.sleep(3)  # By then each member has found etcd unavailable.
    group.send_signal("a", signal.SIGSTOP)
    time.sleep(1 if IS_FORCED else 0.25)
    if not IS_CONTROL:
        group.send_signal("bc", signal.SIGSTOP)
        time.sleep(1.5)
        group.send_signal("bc", signal.SIGCONT)
    group.send_signal(["etcd"], signal.SIGCONT)
    primary = poll_until(lambda: group.find_primary(candidates="bc"), 20)
    return bool(primary), "b or c serves", [group.describe_member(name) for name in "bc"]


run_scenario(run_test)
