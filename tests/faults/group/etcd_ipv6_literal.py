#!/usr/bin/env python3
"""A group gets no primary if its etcd endpoint is an IPv6 literal that contains a letter.

With --control the literal has only decimal digits.
"""

import subprocess

import group_harness
from group_harness import IS_CONTROL, poll_until, run_scenario

ETCD_ADDRESS = "::1" if IS_CONTROL else "fd00::a"


def run_test(group):
    if not IS_CONTROL:
        command = ["ip", "address", "add", f"{ETCD_ADDRESS}/128", "dev", "lo", "nodad"]
        subprocess.run(command, check=True, timeout=20)
    group_harness.ETCD_URL = f"http://[{ETCD_ADDRESS}]:2379"
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc")
    primary = poll_until(lambda: group.find_primary("abc"), 20)
    if primary:
        with group.connect_client() as client, client.open("ledger", "c+") as ledger:
            ledger.write(0, b"posted")
    return bool(primary), "the group serves", group.describe_member("a")


run_scenario(run_test)
