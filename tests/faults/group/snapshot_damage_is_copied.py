#!/usr/bin/env python3
"""A damaged block of a named snapshot is copied to a new member although b has it intact.

One byte of a record is damaged on the primary. Only a named snapshot still has that record. The
disk of c is then replaced. --control does not overwrite the record, so that the current file has it
too.
"""

import os
import time

from group_harness import IS_CONTROL, RECORD_SIZE, HarnessError, make_record, run_scenario


def damage_record(data_directory, text):
    damaged_count = 0
    for path in (data_directory / "blocks").iterdir():
        with open(path, "r+b") as pool_file:
            if (offset := pool_file.read(256 << 20).find(make_record(text))) >= 0:
                damaged_count += os.pwrite(pool_file.fileno(), b"X", offset + 100)
    if damaged_count != 1:
        raise HarnessError(f"{damaged_count=}, expected 1")


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client:
        with client.open("ledger", "c+") as ledger:
            ledger.write(0, make_record("before the close"))
            group.check_command(
                group.wait_for_primary(), "admin", "create-snapshot", "before-close"
            )
            ledger.write(RECORD_SIZE if IS_CONTROL else 0, make_record("after the close"))
        with client.open("filler", "c+") as filler:
            for _ in range(20):
                filler.write(0, b"x" * (1 << 20))
    time.sleep(2)
    damage_record(group.directory / "a", "before the close")

    group.move_primary("a")
    group.stop_members("c")
    group.delete_data("c")
    group.start_members("c")
    group.wait_for_primary()
    time.sleep(10)
    print(f"admin health on c: status {group.run_command('c', 'admin', 'health').returncode}")
    group.stop_members("c")
    check = group.run_command("c", "check")
    actual = f"status {check.returncode}: {' '.join(check.stderr.split())}"
    return check.returncode == 0, "`rangefs check` passes on the new member c", actual


run_scenario(run_test)
