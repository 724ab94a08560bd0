#!/usr/bin/env python3
"""`admin revoke` succeeds on a primary without its lease, and the client keeps its lock.

The primary is cut off from the standbys and etcd, and b or c has taken over. The revocation must be
refused, or take effect. --control leaves out the partition.
"""

import json
import time

from group_harness import IS_CONTROL, call_with_timeout, make_record, run_scenario


def run_test(group):
    group.start_group("abc")
    ledger = group.connect_client(name="holder").open("ledger", "c+")
    ledger.lock(0, 4096)
    clients = json.loads(group.check_command("a", "admin", "--json", "clients").stdout)["clients"]
    if not IS_CONTROL:
        group.partition_network("a", ["b", "c", "etcd", "client"])
        group.wait_for_primary("bc")
        ledger.write(0, make_record("after the failover"))
    print(group.describe_member("a"))
    result = group.run_command("a", "admin", "revoke", clients[0]["client_id"])
    print(result.stdout + result.stderr)
    expected = "the command fails, or the holder's next write is refused"
    if result.returncode != 0:
        is_refused = not IS_CONTROL and "not serving" in result.stderr
        return is_refused, expected, f"status {result.returncode}: {result.stderr}"
    group.restore_network()
    group.wait_for_primary()
    time.sleep(2)
    error = call_with_timeout(lambda: ledger.write(0, make_record("after the revocation")), 10)
    return error is not None, expected, f"status 0; the write's error is {error!r}"


run_scenario(run_test)
