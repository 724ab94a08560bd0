#!/usr/bin/env python3
"""A switchover undoes a successful `admin revoke` that its client has not noticed yet.

The holder is cut off for the few seconds of the two commands. --control leaves out the switchover.
"""

import json

from group_harness import IS_CONTROL, call_with_timeout, make_record, rangefs, run_scenario


def run_test(group):
    group.start_group("abc")
    ledger = group.connect_client(name="holder").open("ledger", "c+")
    ledger.lock(0, 4096)
    clients = json.loads(group.check_command("a", "admin", "--json", "clients").stdout)["clients"]
    group.partition_network(["client"], "abc")
    print(group.check_command("a", "admin", "revoke", clients[0]["client_id"]).stdout)
    if not IS_CONTROL:
        group.move_primary("b")
    group.restore_network()
    error = call_with_timeout(lambda: ledger.write(0, make_record("after the revocation")), 20)
    is_refused = isinstance(error, rangefs.LockLostError)
    return is_refused, "the holder's write raises LockLostError", f"its error is {error!r}"


run_scenario(run_test)
