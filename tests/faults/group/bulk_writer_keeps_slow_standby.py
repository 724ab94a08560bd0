#!/usr/bin/env python3
"""Under unstable bulk writes, a standby behind a link of 200 Mbit/s never leaves the voters.

The limit of the uncommitted log throttles the primary to that standby's rate, so its lag always
counts as the effect of the bulk writes. Each stable write of another program takes 1.4 s.

--control   the link has 80 Mbit/s, which is below the rate of bulk writes
"""

import subprocess
import sys
import time

from group_harness import IS_CONTROL, get_address, get_index, poll_until, run_scenario

LINK_RATE = "80mbit" if IS_CONTROL else "200mbit"
WRITER_SOURCE = f"""
import os, rangefs
file, data = rangefs.Client({get_address("a")!r}).open("bulk", "c+"), os.urandom(1 << 20)
while True:
    for block_index in range(8):
        file.write(block_index << 20, data, stable=False)
"""


def limit_link(group, name):
    """Limits what the connections of member `name` receive, which includes the log."""
    commands = "qdisc add dev lo root handle 1: htb\n"
    commands += f"class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE} burst 256k\n"
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True, timeout=20)
    group.run_nft(
        "table ip shaping {\nchain classes { type filter hook postrouting priority 0;\n"
        f"ct mark {get_index(name)} ct direction reply meta priority set 1:1\n}}\n}}\n"
    )


def run_test(group):
    group.use_default_timing()
    group.log_size_mib = 512
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    limit_link(group, "c")
    group.spawn_process([sys.executable, "-c", WRITER_SOURCE], "writer")
    has_left = poll_until(lambda: group.commits_without("a", "c"), 15)
    start_time = time.monotonic()
    ledger.write(0, b"record")
    actual = f"a write takes {time.monotonic() - start_time:.2f} s; {group.describe_member('a')}"
    return bool(has_left), "c leaves the voters within 15 s", actual


run_scenario(run_test)
