#!/usr/bin/env python3
"""A read fails with EIO although its block is damaged on the primary only.

One byte of each record is changed in the primary's pool. A client then updates a field of each
record and reads the record for 10 ms. --control reads without the update.
"""

import os
import time

from group_harness import IS_CONTROL, RECORD_SIZE, HarnessError, make_record, run_scenario

RECORD_COUNT = 500


def damage_records(data_directory):
    damaged_count = 0
    for path in (data_directory / "blocks").iterdir():
        with open(path, "r+b") as pool_file:
            data = pool_file.read(256 << 20)
            for offset in range(0, len(data), RECORD_SIZE):
                if data.startswith(b"record", offset):
                    damaged_count += os.pwrite(pool_file.fileno(), b"X", offset + 100)
    return damaged_count


def run_test(group):
    group.start_group("abc")
    client = group.connect_client(delegations=False)
    ledger = client.open("ledger", "c+")
    ledger.write(0, b"".join(make_record(f"record {index}") for index in range(RECORD_COUNT)))
    with client.open("filler", "c+") as filler:
        for _ in range(20):
            filler.write(0, b"x" * (1 << 20))
    time.sleep(2)
    group.move_primary("a")
    if (damaged_count := damage_records(group.directory / "a")) != RECORD_COUNT:
        raise HarnessError(f"damaged {damaged_count} of {RECORD_COUNT} records")

    failures = []
    for index in range(RECORD_COUNT):
        if not IS_CONTROL:
            ledger.write(index * RECORD_SIZE, b"posted")
        expected_record = make_record(f"{'record' if IS_CONTROL else 'posted'} {index}")
        deadline = time.monotonic() + 0.01
        try:
            while time.monotonic() < deadline:
                if ledger.read(index * RECORD_SIZE, RECORD_SIZE) != expected_record:
                    raise ValueError("wrong data")
        except (OSError, ValueError) as error:
            failures.append(f"record {index}: {error}")
    actual = f"{len(failures)} of {RECORD_COUNT} records had a failed read {failures[:2]}"
    return not failures, "every read returns the record, which two standbys have intact", actual


run_scenario(run_test)
