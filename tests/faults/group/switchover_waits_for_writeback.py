#!/usr/bin/env python3
"""A switchover in a pair during bulk writes stops all service until the writeback has caught up.

The successor needs the former primary as its standby. That one reopens its store first, which waits
for the writeback of the whole backlog, although the log has those writes. Each call of the
primary's writeback takes 10 ms. With --control there are no bulk writes.
"""

import os
import pathlib
import sys
import threading
import time
import types

from group_harness import IS_CONTROL, run_scenario, wait_until

sys.path.append(str(pathlib.Path(__file__).parents[1] / "store"))
from store_harness import MIB, DiskFaults  # noqa: E402

MAX_OUTAGE_SECONDS = 3
BACKLOG_SIZE = 150 * MIB


def check_outage(group):
    faults = DiskFaults(types.SimpleNamespace(path=str(group.directory)))
    group.log_size_mib = 512
    group.write_config("ab")
    group.start_etcd()
    variables = [f"{name}={value}" for name, value in faults.environment.items()]
    group.start_members("a", wrapper=["env", *variables])
    group.start_members("b")
    group.move_primary("a")
    ledger = group.connect_client(delegations=False).open("ledger", "x+")
    faults.set_rule(0, faults.WRITEBACK, "/blocks/0", error_number=0, delay_ms=10)
    if not IS_CONTROL:
        group.connect_client().open("bulk", "x+").write(0, os.urandom(MIB) * (BACKLOG_SIZE // MIB))
    grant_times = []

    def lock_repeatedly():
        while True:
            ledger.lock(0, 1).release()
            grant_times.append(time.monotonic())
            time.sleep(0.02)

    threading.Thread(target=lock_repeatedly, daemon=True).start()
    wait_until(lambda: grant_times, "the first lock")
    result = group.run_command("a", "admin", "switchover")
    end_time = time.monotonic()
    wait_until(lambda: grant_times[-1] > end_time, "a lock after the switchover", 100)
    outage_seconds = max(later - earlier for earlier, later in zip(grant_times, grant_times[1:]))
    return (
        outage_seconds < MAX_OUTAGE_SECONDS,
        f"locks wait for less than {MAX_OUTAGE_SECONDS} s",
        f"they waited for {outage_seconds:.1f} s; {(result.stdout + result.stderr).strip()}",
    )


run_scenario(check_outage)
