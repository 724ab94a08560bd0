#!/usr/bin/env python3
"""A member never catches up if the primary cannot read the part of its log that the member lacks.

--control leaves out the read errors.
"""

import os

from group_harness import IS_CONTROL, poll_until, run_scenario


def run_test(group):
    group.enable_disk_faults()
    group.start_group("abc")
    group.stop_members("c")
    # More than the log's buffers keep in memory.
    data = os.urandom(8 << 20)
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, data)
    primary = group.wait_for_primary()
    group.set_disk_fault(primary, None if IS_CONTROL else "unreadable log")
    group.start_members("c")
    expected = "c catches up, and has the ledger"
    if not poll_until(lambda: group.find_primary("c"), 40):
        return False, expected, group.describe_member(primary)
    group.stop_members("c")
    group.run_command("c", "export", group.directory / "export")
    has_ledger = (group.directory / "export/ledger").read_bytes() == data
    has_failed_read = "cannot send the log" in group.read_log(primary)
    return has_ledger, expected, f"{has_ledger=}, {has_failed_read=}"


run_scenario(run_test)
