#!/usr/bin/env python3
"""Every read of the primary's block pool fails, and clients get EIO although standbys are intact.

A repair writes the fetched block to the pool, and reads it from there. --control makes a standby's
pool unreadable instead.
"""

from group_harness import IS_CONTROL, call_with_timeout, make_record, poll_until, run_scenario


def run_test(group):
    group.enable_disk_faults()
    group.start_group("abc")
    client = group.connect_client(delegations=False)
    record = make_record("record")
    ledger = client.open("ledger", "c+")
    ledger.write(0, record)
    with client.open("filler", "c+") as filler:
        for _ in range(20):
            filler.write(0, b"x" * (1 << 20))
    primary = group.wait_for_primary()
    standby = next(name for name in "abc" if name != primary)
    group.set_disk_fault(standby if IS_CONTROL else primary, "unreadable blocks")

    def read_record():
        return call_with_timeout(lambda: ledger.read(0, len(record)), 15)

    is_correct = bool(poll_until(lambda: read_record() == record, 15, 0.5))
    return is_correct, "the record within 15 s", f"{read_record()!r:.80}"


run_scenario(run_test)
