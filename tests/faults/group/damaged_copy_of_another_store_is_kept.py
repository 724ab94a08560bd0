#!/usr/bin/env python3
"""A group overwrites the data directory of another store if that has a damaged log.

--control leaves the log intact.
"""

import os

from group_harness import IS_CONTROL, make_record, run_scenario, wait_until


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        for index in range(5):
            ledger.write(0, make_record(f"entry {index}"))
    group.move_primary("c")
    group.kill_processes("ab")
    group.stop_members("c")
    group.copy_data("c", "image")
    group.delete_data("abc")
    group.delete_etcd_key()
    group.start_members("abc")
    group.move_primary("a")
    group.stop_members("c")
    group.copy_data("image", "c")
    if not IS_CONTROL:
        with open(group.directory / "c/log", "r+b") as log:
            os.pwrite(log.fileno(), b"E", log.read().index(b"entry 3"))
    group.start_members("c")
    wait_until(
        lambda: "but the group has store" in group.read_log("c") or group.find_primary("abc"),
        "c to join or to report the conflict",
    )
    group.stop_members("c")
    group.run_command("c", "export", "--salvage", group.directory / "exported")
    has_ledger = (group.directory / "exported/ledger").exists()
    return has_ledger, "c still has the ledger", f"{has_ledger=}"


run_scenario(run_test)
