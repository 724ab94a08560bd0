#!/usr/bin/env python3
"""A primary whose log streams lose every large packet never hands over.

Packets of over 1,500 bytes from the primary to the standbys are dropped, as after a wrong MTU on
its port. Heartbeats still pass. --control drops its small packets too.
"""

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def run_test(group):
    group.start_group("abc")
    client = group.connect_client()
    ledger = client.open("ledger", "c+")
    group.move_primary("a")
    group.drop_packets("a", "bc", "" if IS_CONTROL else "meta length > 1500")
    error = call_with_timeout(lambda: ledger.write(0, make_record("posted")), 30)
    actual = f"error={error!r}; {group.describe_member('a')}"
    return error is None, "b or c takes over, and the write completes", actual


run_scenario(run_test)
