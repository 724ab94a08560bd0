#!/usr/bin/env python3
"""etcd fails after a switchover has probed it, and the group has no primary until etcd returns.

A packet filter passes the probe, and drops the larger write of the next epoch. --control passes
both.
"""

from group_harness import IS_CONTROL, poll_until, run_scenario

MAX_PROBE_PACKET_SIZE = 500


def run_test(group):
    group.start_group("abc")
    primary = group.wait_for_primary()
    if not IS_CONTROL:
        group.drop_packets("abc", ["etcd"], f"meta length gt {MAX_PROBE_PACKET_SIZE}")
    result = group.run_command(primary, "admin", "switchover")
    next_primary = poll_until(group.find_primary, 10)
    return (
        next_primary is not None,
        "a member serves within 10 s",
        f"primary={next_primary}; switchover: {result.stderr.strip()}",
    )


run_scenario(run_test)
