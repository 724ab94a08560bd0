#!/usr/bin/env python3
"""A service that is turned into a group starts without its data disk, and serves an empty store.

Member a has the store_id_file of its time as a single server. --control keeps the data disk.
"""

import time

from group_harness import IS_CONTROL, call_with_timeout, poll_until, run_scenario, wait_until


def run_test(group):
    group.write_config("abc")
    group.start_etcd()
    store_id_options = [f"--store-id-file={group.directory}/store-id.json"]
    group.serve_options = store_id_options
    group.start_members("a", is_single_server=True)
    wait_until(lambda: group.run_command("a", "admin", "clients").returncode == 0, "the server")
    with group.connect_client("a") as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, b"first")
    group.serve_options = []
    group.start_members("bc")
    group.stop_members("a")
    if not IS_CONTROL:
        (group.directory / "a").rename(group.directory / "absent-disk")
        (group.directory / "a").mkdir()
    group.serve_options = store_id_options
    group.start_members("a")
    if not poll_until(group.find_primary, 10):
        return True, "no empty store is served", "no member serves"
    names = call_with_timeout(lambda: group.connect_client().list_directory(), 20)
    if not IS_CONTROL:
        group.wait_for_primary()
        group.stop_members("a")
        group.delete_data("a")
        (group.directory / "absent-disk").rename(group.directory / "a")
        group.start_members("a")
        time.sleep(4)
    return (
        names == ["ledger"],
        "a refuses to start, or the group serves ['ledger']",
        f"the group serves {names}; with the disk, {group.describe_member('a')}",
    )


run_scenario(run_test)
