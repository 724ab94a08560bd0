#!/usr/bin/env python3
""""Continue with the last surviving copy" never serves if the survivor was still running.

a and b are lost while c is out of sync. The etcd key is deleted, two empty members start, and then
every member is restarted once, c first. --control stops c before the key is deleted.
"""

import time

from group_harness import IS_CONTROL, make_record, poll_until, run_scenario


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("posted"))
    group.stop_members("c")
    time.sleep(2)
    group.kill_processes("ab")
    group.delete_data("ab")
    group.start_members("c")
    time.sleep(2)
    if IS_CONTROL:
        group.stop_members("c")
    group.delete_etcd_key()
    group.start_members("abc" if IS_CONTROL else "ab")
    for name in "cab":
        poll_until(lambda: group.find_primary("abc"), 5)
        group.stop_members(name)
        group.start_members(name)
    primary = poll_until(lambda: group.find_primary("abc"), 20)
    print(f"etcdctl get: status {group.run_etcdctl('get', 'key').returncode}")
    reason = group.get_status("c").get("unavailability_reason", "")
    expected = "the group serves, or `admin group` says that the etcd key is missing"
    return primary is not None or "key" in reason, expected, group.describe_member("c")


run_scenario(run_test)
