#!/usr/bin/env python3
"""The successor of a switchover loses etcd, and cannot confirm the shared rules.

A packet filter cuts both standbys off from etcd just before the switchover, which is how they see
a failure of etcd that follows the claim. A refusal is correct too. --control leaves etcd reachable.
"""

import time

from group_harness import IS_CONTROL, poll_until, run_scenario

RULE_EXCHANGE_SECONDS = 3


def run_test(group):
    group.start_group("abc")
    time.sleep(RULE_EXCHANGE_SECONDS)
    if not IS_CONTROL:
        group.partition_network("bc", ["etcd"])
    result = group.run_command("a", "admin", "switchover", "--to=b")
    is_refused = "cannot reach etcd" in result.stderr

    def create_directory(name):
        return group.connect_client(name).make_directory("after") is None

    expected_primary = "a" if is_refused else "b"
    is_serving = poll_until(lambda: group.find_primary() == expected_primary, 10)
    return (
        bool(is_serving) and create_directory(expected_primary),
        f"{expected_primary} serves",
        f"switchover: {result.stderr.strip()}; {group.describe_member('b')}",
    )


run_scenario(run_test)
