#!/usr/bin/env python3
"""A standby that restarts with a shorter primary lease breaks its earlier promise.

primary_lease_milliseconds is changed from 10000 to 1000 in group.toml. The primary is cut off just
before b restarts, and c stays as its witness. --control restarts b without the change.
With --from-release, 0.5.0 runs until that restart. With --both, c restarts too, and the two must
not serve while the primary does.
"""

import sys

from group_harness import (
    IS_CONTROL,
    PREVIOUS_PROGRAM,
    PROGRAM,
    call_with_timeout,
    make_record,
    poll_until,
    run_scenario,
)


def run_test(group):
    group.group_settings = ["primary_lease_milliseconds = 10000"]
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", PREVIOUS_PROGRAM if "--from-release" in sys.argv else PROGRAM)
    group.move_primary("a")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("first"))
    reader = group.connect_client()
    reader.get_attributes("ledger")

    group.partition_network("a", ["b", "c", "etcd"])
    if not IS_CONTROL:
        group.group_settings = ["primary_lease_milliseconds = 1000"]
        group.write_config("abc")
    restarted = "bc" if "--both" in sys.argv else "b"
    group.stop_members(restarted)
    group.start_members(restarted)
    if restarted == "bc" and not poll_until(lambda: group.find_primary(candidates="bc"), 12):
        group.stop_members("a")
        group.restore_network()
        group.start_members("a")
        group.move_primary("b")
    primary = group.wait_for_primary("bc")
    with group.connect_client(primary) as client, client.open("ledger") as ledger:
        ledger.append(make_record("second"))
    serving = [name for name in (primary, "a") if group.get_status(name).get("serving")]
    size = call_with_timeout(lambda: reader.get_attributes("ledger").size, 20)
    return (
        serving == [primary] and size == 8192,
        "one member serves, and the size is 8192 after the acknowledged append",
        f"serving: {serving}; size: {size}",
    )


run_scenario(run_test)
