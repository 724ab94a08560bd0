#!/usr/bin/env python3
"""The manual's procedure to remove a member stops the group for good if it is the primary.

group.toml is changed from a, b, c to a, b. Then a and b are restarted one at a time, and c is
stopped. c is the primary; with --standby, a is, and may hand over to c on SIGTERM.
--control stops c before the restarts.
"""

import sys
import time

from group_harness import IS_CONTROL, make_record, poll_until, run_scenario


def run_test(group):
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record("posted"))
    group.move_primary("a" if "--standby" in sys.argv else "c")
    group.write_config("ab")
    if IS_CONTROL:
        group.stop_members("c")
    for name in "ab":
        group.stop_members(name)
        group.start_members(name)
        time.sleep(5)
        if group.processes[name].poll() is not None:
            is_serving = poll_until(group.find_primary, 10) is not None
            return (
                is_serving,
                "the group serves",
                f"{name} refused the change; serving={is_serving}",
            )
    if not IS_CONTROL:
        group.stop_members("c")
    primary = poll_until(lambda: group.find_primary("ab"), 30)
    return primary is not None, "a or b serves", "; ".join(map(group.describe_member, "ab"))


run_scenario(run_test)
