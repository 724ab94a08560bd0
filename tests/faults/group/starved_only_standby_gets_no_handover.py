#!/usr/bin/env python3
"""A primary must hand over if its log does not reach the only standby that its heartbeats reach.

The primary is cut off from c, and its large packets to b are lost. Both standbys reach each other
and etcd. With --control only its large packets to c are lost.
"""

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def check_service(group):
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "x+")
    group.drop_packets("a", "bc", "meta length > 1400")
    if not IS_CONTROL:
        group.partition_network("a", "c")
    error = call_with_timeout(lambda: ledger.write(0, make_record("record")), 18)
    return (
        error is None,
        "a hands over after ten leases, and the write is acknowledged",
        f"{error or 'acknowledged'}; {group.describe_member('a')}",
    )


run_scenario(check_service)
