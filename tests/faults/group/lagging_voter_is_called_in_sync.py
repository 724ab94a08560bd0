#!/usr/bin/env python3
"""A voter that lacks acknowledged writes must not be reported as complete or in sync.

The primary cannot reach etcd, so c stays a voter while its disk stalls. Writes must continue. With
--primary-disk, the primary's own disk stalls. --control leaves out the stall.
"""

import json
import sys

from group_harness import (
    IS_CONTROL,
    STATE_KEY,
    call_with_timeout,
    make_record,
    poll_until,
    run_scenario,
)


def run_test(group):
    group.use_default_timing()
    name = "a" if "--primary-disk" in sys.argv else "c"
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    # Without etcd, neither the voters nor the primary can change.
    group.partition_network("abc", ["etcd"])
    poll_until(lambda: not any(group.get_status(n)["etcd_available"] for n in "abc"), 10)
    if not IS_CONTROL:
        group.set_disk_fault(name, "stall log")
    for text in ("first", "second"):
        if error := call_with_timeout(lambda text=text: ledger.write(0, make_record(text)), 10):
            return False, "the write is acknowledged", repr(error)

    def is_reported():
        member = group.get_member_status("b", name)
        health = group.run_command("b", "admin", "health").stdout
        is_lagging = (member["lag_milliseconds"] or 0) > 100 and not member["in_sync"]
        return member["voter"] and is_lagging and f"member {name} has lacked" in health

    state = json.loads(group.run_etcdctl("get", "--print-value-only", STATE_KEY).stdout)
    return (
        state["in_sync"] == [] and bool(poll_until(is_reported, 5)) != IS_CONTROL,
        f"etcd lists no complete copy, and `admin group` and `health` show the lag of {name}",
        f"{state['in_sync']}; {group.get_member_status('b', name)}",
    )


run_scenario(run_test)
