#!/usr/bin/env python3
"""After a power loss, two of three voters must not serve unless they have every acknowledged write.

c is cut off, so a write commits on a and b. All members are killed, and b and c return, b with an
older image. They must wait and name a, and serve the write once a is back. With --replace, c is
slow and is destroyed instead: a and b name it, and serve once an empty member has replaced it. With
--absent, c fails before the power does, and a and b serve alone. --control starts all members.
"""

import signal
import sys

from group_harness import (
    IS_CONTROL,
    RECORD_SIZE,
    make_record,
    parse_record,
    poll_until,
    run_scenario,
    wait_until,
)


def run_test(group):
    is_replaced, is_absent = "--replace" in sys.argv, "--absent" in sys.argv
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    ledger.write(0, make_record("old"))
    group.send_signal("b", signal.SIGSTOP)
    group.copy_data("b", "image")
    group.send_signal("b", signal.SIGCONT)
    group.wait_for_primary()
    if is_absent:
        group.kill_processes("c")
        wait_until(lambda: group.commits_without("a", "c"), "commits without c")
    elif is_replaced:
        group.set_disk_fault("c", "60 log")
    else:
        group.partition_network("a", ["c", "etcd"])
    ledger.write(0, make_record("posted"))
    group.kill_processes(group.list_running_members())
    group.restore_network()
    group.set_disk_fault("c", None)

    returning, missing = ("ab", "c") if is_replaced or is_absent else ("bc", "a")
    if missing == "a":
        group.copy_data("image", "b")
    group.start_members("abc" if IS_CONTROL else returning)
    if not IS_CONTROL and not is_absent:
        expected = f"in-sync members: [{missing}]"

        def is_missing_member_named():
            """During a stall of the other running member, the reason names that one too."""
            return expected in group.describe_member("b")

        poll_until(lambda: group.find_primary() or is_missing_member_named(), 20)
        if poll_until(group.find_primary, 3) or not poll_until(is_missing_member_named, 20):
            return False, f"no service, and {expected!r}", group.describe_member("b")
        if is_replaced:
            group.delete_data("c")
        group.start_members(missing)
    if not poll_until(group.find_primary, 30):
        return False, "a primary", group.describe_member("b")
    record = parse_record(group.connect_client().open("ledger").read(0, RECORD_SIZE))
    return record == "posted", "posted", record


run_scenario(run_test)
