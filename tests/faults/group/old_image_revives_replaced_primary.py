#!/usr/bin/env python3
"""Without etcd, a standby's older image gives a replaced primary its lease back.

Member c is being added to the pair a and b: b has restarted with the new group.toml, and the
primary a is then cut off. b takes over with c, and acknowledges a write. While etcd is down, b
returns with an image that has the earlier group.toml, and reaches a. Both know only each other, so
b confirms a's epoch without etcd, and a serves the old record and accepts writes.

With --control b keeps the new group.toml.
"""

from group_harness import IS_CONTROL, call_with_timeout, poll_until, run_scenario, wait_until


def run_test(group):
    group.start_group("ab")
    with group.connect_client() as client, client.open("ledger", "x+") as ledger:
        ledger.write(0, b"old")
    group.stop_members("b")
    group.copy_data("b", "image")
    group.write_config("abc")
    group.start_members("b")
    wait_until(lambda: group.get_member_status("b", "b").get("in_sync"), "the catch-up of b")
    group.move_primary("a")
    group.partition_network("a", ["b", "c", "etcd"])
    group.start_members("c")
    group.wait_for_primary("bc")
    with group.connect_client("bc") as client, client.open("ledger") as ledger:
        ledger.write(0, b"new")

    group.kill_processes(["b", "etcd"])
    group.copy_data("image", "b")
    if not IS_CONTROL:
        group.write_config("ab")
    group.start_members("b")
    group.restore_network()
    poll_until(lambda: group.find_primary(candidates="a"), 15)

    def read_and_write():
        ledger = group.connect_client("a").open("ledger")
        record = ledger.read(0, 3)
        ledger.write(3, b"lost")
        return f"a serves {record} and acknowledges a write"

    result = str(call_with_timeout(read_and_write, 5))
    return "b'old'" not in result, "b'new', or no answer", f"{result}; {group.describe_member('a')}"


run_scenario(run_test)
