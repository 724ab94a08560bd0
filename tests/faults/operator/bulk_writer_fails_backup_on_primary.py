#!/usr/bin/env python3
"""One program's unstable writes make a backup on the primary fail, on a network of 1 Gbit/s.

The primary receives 1 Gbit/s, and sends 1 Gbit/s to its two standbys together. So the uncommitted
part of its log grows to several seconds, and the backup waits only 3 s for its commit.

--other-writer      instead of backups, another program's stable writes must take under 1.5 s
--commit-majority   the group has the commit rule of 0.5.0
--control           the program's writes are stable
"""
import subprocess
import sys
import time

import rangefs
from operator_harness import IS_CONTROL, Agent, Group, run_scenario

WRITER_SOURCE = """
file, data = rangefs.Client({address!r}).open('/bulk', 'c+'), os.urandom(1 << 20)
while True:
    for block_index in range(8):
        file.write(block_index << 20, data, stable={is_stable})
"""


def limit_links():
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, fields, first_port in (1, ["dport"], 2049), (2, ["sport", "dport"], 3050):
        commands.append(f"class add dev lo parent 1: classid 1:{index} htb rate 1gbit burst 256k")
        commands += [
            f"filter add dev lo parent 1: u32 match ip {field} {port} 0xffff flowid 1:{index}"
            for field in fields
            for port in range(first_port, first_port + 3)
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def check_other_writer(ledger):
    durations, deadline = [], time.monotonic() + 15
    while (start_time := time.monotonic()) < deadline:
        ledger.write(0, b"record")
        durations.append(round(time.monotonic() - start_time, 2))
        time.sleep(0.1)
    return max(durations) < 1.5, "each write under 1.5 s", f"longest={sorted(durations)[-5:]}"


def check_backups(workspace):
    limit_links()
    options = ["--no-root-squash", "--log-size-mib", "512"]
    settings = 'commit = "majority"' if "--commit-majority" in sys.argv else ""
    group = Group(workspace, options=options, settings=settings).start()
    primary = group.wait_in_sync()
    ledger = rangefs.Client(group.address).open("/ledger", "c+")
    Agent(workspace).send_source(WRITER_SOURCE.format(address=group.address, is_stable=IS_CONTROL))
    if "--other-writer" in sys.argv:
        return check_other_writer(ledger)
    errors = []
    for _ in range(4):
        time.sleep(3)
        result = primary.run_command("backup", workspace.get_path("backup"))
        if result.returncode != 0:
            errors.append(result.stderr.splitlines()[-1])
    return not errors, "errors=[]", f"errors={errors}"


run_scenario(check_backups)
