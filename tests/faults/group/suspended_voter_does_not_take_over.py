#!/usr/bin/env python3
"""Two of three members run and have every acknowledged write between them, but neither serves.

Standby b stalls and leaves the voters. Standby c then stalls too, as on a shared hypervisor, and
the primary fails meanwhile. After a stall of over the stall timeout, c waits for another voter.
With --control c does not stall.
"""

import signal
import time

from group_harness import IS_CONTROL, call_with_timeout, poll_until, run_scenario, wait_until

STALL_SECONDS = 1.5


def run_test(group):
    group.use_default_timing()
    group.start_group("abc")
    file = group.connect_client().open("ledger", "c+")
    group.send_signal("b", signal.SIGSTOP)
    file.write(0, b"acknowledged")
    wait_until(lambda: group.commits_without("a", "b"), "the removal of b")
    if not IS_CONTROL:
        group.send_signal("c", signal.SIGSTOP)
    group.kill_processes("a")
    time.sleep(STALL_SECONDS)
    group.send_signal("bc", signal.SIGCONT)
    if not poll_until(group.find_primary, 15):
        return False, "c takes over", group.describe_member("c")
    data = call_with_timeout(lambda: file.read(0, 12), 30)
    return data == b"acknowledged", b"acknowledged", data


run_scenario(run_test)
