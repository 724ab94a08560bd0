#!/usr/bin/env python3
"""In a group of two, a snapshot destroys the standby's copy before it replaces it.

b returns with an image that is over one log old. a's disk is lost during the snapshot. A ledger
that b has had since before the image is then lost too. --control loses a before b returns.
"""

import os

from group_harness import IS_CONTROL, make_record, run_scenario, wait_until


def run_test(group):
    group.start_group("ab")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("posted"))
    group.stop_members("b")
    group.copy_data("b", "image-b")
    group.start_members("b")
    with group.connect_client() as client, client.open("filler", "c+") as filler:
        filler.write(0, os.urandom(32 << 20))
    group.stop_members("b")
    group.copy_data("image-b", "b")
    if not IS_CONTROL:
        group.drop_packets("a", "b", "meta length > 1500 quota over 8 mbytes")
        group.start_members("b")
        wait_until(
            lambda: any(member["catch_up"] for member in group.get_status("b").get("members", [])),
            "the start of the snapshot",
        )
    group.kill_processes("a")
    group.delete_data("a")
    group.stop_members(group.list_running_members())
    result = group.run_command("b", "export", "--salvage", group.directory / "exported")
    has_ledger = (group.directory / "exported/ledger").exists()
    return has_ledger, "b still has the ledger", f"has_ledger={has_ledger}: {result.stderr.strip()}"


run_scenario(run_test)
