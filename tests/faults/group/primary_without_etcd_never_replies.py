#!/usr/bin/env python3
"""A member that has never reached etcd is elected, and neither replies nor hands over.

Member b restarts while it alone is cut off from etcd, and is in sync again. It has the longest log
when a is killed, so c claims the epoch for it. Then a returns. With --control b is cut off from
etcd only after its restart.
"""

import time

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def check_service(group):
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "x+")
    group.kill_processes("b")
    if not IS_CONTROL:
        group.partition_network("b", ["etcd"])
    group.start_members("b")
    time.sleep(2)
    group.move_primary("a")
    # The next write reaches only b, and a cannot change the in-sync set before it is killed.
    group.partition_network("ab", ["etcd"])
    group.partition_network("a", "c")
    call_with_timeout(lambda: ledger.write(0, make_record("first")), 0.2)
    group.kill_processes("a")
    group.wait_for_primary("bc")
    group.run_nft(
        "flush chain ip faults drops\n"
        "add rule ip faults drops ct mark 2 tcp dport 2379 drop\n"  # Only from b to etcd.
    )
    group.start_members("a")
    error = call_with_timeout(lambda: ledger.write(0, make_record("second")), 15)
    return (
        error is None,
        "the write is acknowledged, because all members run and two of them reach etcd",
        f"{error or 'acknowledged'}; {group.describe_member('b')}",
    )


run_scenario(check_service)
