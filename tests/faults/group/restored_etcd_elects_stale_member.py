#!/usr/bin/env python3
"""All members start with an etcd that was restored from a backup, and a stale member takes over.

c has been stopped since the backup. a and b have had their disks replaced, one after the other, so
they have other disk IDs and a log of the next epoch. --control keeps etcd's current data.
"""

import time

from group_harness import IS_CONTROL, call_with_timeout, poll_until, run_scenario


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, b"first")
    group.kill_processes(["etcd"])
    group.copy_data("etcd", "etcd-backup")
    group.start_etcd()
    group.stop_members("c")
    for name in "ba":
        group.kill_processes(name)
        group.delete_data(name)
        group.start_members(name)
        # The primary's status shows the previous process for up to a lease.
        time.sleep(2)
        group.wait_for_primary("ab")
    with group.connect_client() as client, client.open("ledger") as ledger:
        ledger.write(0, b"later")

    group.kill_processes(["a", "b", "etcd"])
    if not IS_CONTROL:
        group.copy_data("etcd-backup", "etcd")
    group.start_etcd()
    group.start_members("abc")
    expected = "the record is b'later', or no member serves"
    if not poll_until(lambda: group.find_primary("abc"), 15):
        return not group.find_primary(), expected, group.describe_member("c")
    data = call_with_timeout(lambda: group.connect_client().open("ledger", "r").read(0, 5), 30)
    return data == b"later", expected, f"the record is {data!r}; {group.describe_member('c')}"


run_scenario(run_test)
