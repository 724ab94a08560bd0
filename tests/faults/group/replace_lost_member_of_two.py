#!/usr/bin/env python3
"""A group of two never serves again if a lost member is replaced under another name.

b is lost with its disk. group.toml is changed from a, b to a, c. Then c starts with an empty data
directory, and a is restarted. --control gives the replacement the name b.
"""

from group_harness import IS_CONTROL, make_record, poll_until, run_scenario


def run_test(group):
    group.start_group("ab")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("posted"))
    group.kill_processes("b")
    group.delete_data("b")
    replacement = "b" if IS_CONTROL else "c"
    group.write_config(["a", replacement])
    group.start_members(replacement)
    group.stop_members("a")
    group.start_members("a")
    primary = poll_until(lambda: group.find_primary(group.members), 30)
    reason = group.get_status("a").get("unavailability_reason", "")
    names_lost_member = "b" in "".join(c if c.isalnum() else " " for c in reason).split()
    return (
        primary is not None or names_lost_member,
        "a serves, or `admin group` says that it waits for b",
        "; ".join(map(group.describe_member, group.members)),
    )


run_scenario(run_test)
