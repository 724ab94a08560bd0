#!/usr/bin/env python3
"""A healthy primary hands over when readers saturate its link.

Each member's outgoing traffic is limited to 200 Mbit/s on the namespace's loopback device, and
eight clients read for 20 s. --control paces the readers below that rate. With --small-replies,
96 clients read 12 KiB at a time.
"""

import os
import subprocess
import sys
import threading
import time

from group_harness import BASE_GROUP_ID, IS_CONTROL, get_index, run_scenario

READER_COUNT, READ_SIZE = (96, 12 << 10) if "--small-replies" in sys.argv else (8, 1 << 19)


def limit_member_links(group):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index in map(get_index, group.members):
        commands.append(
            f"class add dev lo parent 1: classid 1:{index} htb rate 200mbit quantum 65536"
        )
        group.run_nft(
            f"add rule ip faults marks meta skgid {BASE_GROUP_ID + index} meta priority set"
            f" 1:{index}\n"
        )
    subprocess.run(
        ["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True, timeout=20
    )


def run_test(group):
    group.use_default_timing()
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, os.urandom(1 << 20))
    limit_member_links(group)
    time.sleep(10)
    first_epoch = group.get_status(group.wait_for_primary())["epoch"]
    deadline = time.monotonic() + 20

    def read_ledger():
        ledger = group.connect_client(delegations=False).open("ledger", "r")
        while time.monotonic() < deadline:
            ledger.read(0, READ_SIZE // 16 if IS_CONTROL else READ_SIZE)
            time.sleep(0.1 if IS_CONTROL else 0)

    for _ in range(READER_COUNT):
        threading.Thread(target=read_ledger, daemon=True).start()
    time.sleep(21)
    handover_count = group.get_status(group.wait_for_primary())["epoch"] - first_epoch
    return handover_count == 0, "0 changes of the primary", f"{handover_count} changes"


run_scenario(run_test)
