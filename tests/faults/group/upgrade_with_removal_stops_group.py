#!/usr/bin/env python3
"""A group stops if one rolling restart both upgrades it from 0.5.0 and removes a member.

group.toml drops standby c, and b and a restart with this version. As the manual says, c is to be
stopped last. It has the lowest version, so a hands over to it. Its heartbeats do not name its
address, so a and b, which no longer list it, can neither follow it nor take over. With --control, c
is upgraded first.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, poll_until, run_scenario

TIMEOUT_SECONDS = 15


def run_test(group):
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", PREVIOUS_PROGRAM)
    group.move_primary("a")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, b"posted")
    if IS_CONTROL:
        group.stop_members("c")
        group.start_members("c")
        group.wait_for_primary()
    group.write_config("ab")
    for name in "ba":
        group.stop_members(name)
        group.start_members(name)
        poll_until(lambda: group.find_primary(name), TIMEOUT_SECONDS)
    group.stop_members("c")
    primary = poll_until(lambda: group.find_primary("ab"), TIMEOUT_SECONDS)
    return bool(primary), "a and b serve", group.describe_member("a")


run_scenario(run_test)
