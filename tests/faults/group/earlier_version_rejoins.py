#!/usr/bin/env python3
"""After a complete upgrade, a member of an earlier version rejoins and becomes primary.

In a group of two, b's machine is rolled back to its image from before the upgrade, with the earlier
program. a refuses it, until a is restarted. --control leaves out that restart.
"""

import time

from group_harness import (
    IS_CONTROL,
    PREVIOUS_PROGRAM,
    RECORD_SIZE,
    call_with_timeout,
    make_record,
    parse_record,
    poll_until,
    run_scenario,
)


def run_test(group):
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", PREVIOUS_PROGRAM)
    group.move_primary("a")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("before the upgrade") * 2)
    group.stop_members("b")
    group.copy_data("b", "image-b")
    group.start_members("b")
    group.wait_for_primary()
    group.stop_members("a")
    group.start_members("a")
    group.move_primary("a")
    group.check_command("a", "admin", "create-snapshot", "upgraded")
    with group.connect_client() as client, client.open("ledger") as ledger:
        ledger.write(0, make_record("after the upgrade"))
        ledger.append(make_record("appended"))

    group.stop_members("b")
    group.copy_data("image-b", "b")
    group.start_members("b", PREVIOUS_PROGRAM)
    time.sleep(3)
    print(group.describe_member("a"))
    if not IS_CONTROL:
        group.stop_members("a")
        group.start_members("a")
    primary = poll_until(group.find_primary, 15)
    expected = "b gets no entry and does not serve until it is upgraded"
    if primary != "b":
        exit_status = group.processes["b"].poll()
        return exit_status is None, expected, f"primary={primary}; b's exit status={exit_status}"
    record = call_with_timeout(
        lambda: parse_record(group.connect_client().open("ledger").read(0, RECORD_SIZE)), 10
    )
    versions = {m["name"]: m.get("protocol_version") for m in group.get_status("a")["members"]}
    return False, expected, f"b serves {record!r}; protocol versions {versions}"


run_scenario(run_test)
