#!/usr/bin/env python3
"""`admin switchover` on a primary whose block pool stalls stops the whole group.

The primary ends its replies and then waits for a client's cold read, but keeps its role. With
--sigterm the operator stops the primary instead. With --control the pool does not stall.
"""

import os
import signal
import sys
import time

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def check_service(group):
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "x+")
    archive = group.connect_client(delegations=False).open("archive", "x+")
    archive.write(0, os.urandom(1 << 20))
    time.sleep(2)  # The data reaches the pool.
    with open(group.directory / "a" / "blocks" / "0", "rb") as pool_file:
        os.fsync(pool_file.fileno())
        os.posix_fadvise(pool_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if not IS_CONTROL:
        group.set_disk_fault("a", "stall blocks")
    print("cold read:", call_with_timeout(lambda: len(archive.read(0, 4096)), 1))
    if "--sigterm" in sys.argv:
        group.send_signal("a", signal.SIGTERM)
    else:
        result = group.run_command("a", "admin", "switchover", timeout=20)
        if result.returncode != 0:
            return False, "the switchover succeeds", result.stderr
    error = call_with_timeout(lambda: ledger.write(0, make_record("record")), 15)
    return (
        error is None,
        "a standby takes over within ten leases, and the write is acknowledged",
        f"{error or 'acknowledged'}; {group.describe_member('b')}",
    )


run_scenario(check_service)
