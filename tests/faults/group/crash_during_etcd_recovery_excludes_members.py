#!/usr/bin/env python3
"""A power loss of the first primary after the loss of etcd's data keeps intact members out.

All members have equal logs, and start without the group's key. The syncs of a, the new primary,
stall, so its first epoch record is durable only on the standbys. Before they have become voters,
which a partition from etcd delays, a loses power, and with it the unsynced writes to its log. The
standbys take that record for writes that may be committed, and stay out, so the group does not
serve. With --control, a is only killed, and keeps those writes.
"""

from group_harness import IS_CONTROL, STATE_KEY, poll_until, run_scenario, wait_until


def get_position(group, name):
    text = group.get_member_status(name, name).get("log_position")
    return tuple(map(int, text.split(":"))) if text else ()


def run_test(group):
    # The lease is the time between the new key and the epoch record.
    group.group_settings = ["primary_lease_milliseconds = 4000"]
    group.enable_disk_faults()
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, b"posted")
    wait_until(lambda: len({get_position(group, name) for name in "abc"}) == 1, "equal logs")
    position = get_position(group, "a")
    group.kill_processes("abc")
    group.delete_etcd_key()
    group.start_members("a")
    wait_until(lambda: get_position(group, "a") >= position, "the log of a")
    group.set_disk_fault("a", "stall log")
    synced_log = (group.directory / "a/log").read_bytes()
    group.start_members("bc")
    wait_until(lambda: group.run_etcdctl("get", STATE_KEY).stdout, "the new key")
    group.partition_network("a", ["etcd"])
    poll_until(lambda: all(get_position(group, name) > position for name in "bc"), 15)
    print(group.describe_member("b"))
    group.kill_processes("a")
    group.set_disk_fault("a", None)
    group.restore_network()
    if not IS_CONTROL:
        (group.directory / "a/log").write_bytes(synced_log)
    group.start_members("a")
    primary = poll_until(lambda: group.find_primary("abc"), 25)
    return bool(primary), "the group serves", [group.describe_member(name) for name in "abc"]


run_scenario(run_test)
