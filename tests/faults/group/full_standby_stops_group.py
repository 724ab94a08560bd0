#!/usr/bin/env python3
"""If the standbys' disks fill before the primary's, writes, deletions and opens hang.

The primary has 400 MiB and each standby 200 MiB. One client writes until a write fails or hangs.
--pair uses two members. --restart restarts all members before the deletion.
--control gives the primary 200 MiB too.
"""

import os
import sys

from group_harness import IS_CONTROL, call_with_timeout, run_scenario

TIMEOUT_SECONDS = 40


def run_test(group):
    names = "ab" if "--pair" in sys.argv else "abc"
    for name in names:
        group.mount_tmpfs(name, 400 if name == "a" and not IS_CONTROL else 200)
    group.start_group(names)
    writer, remover, reader = (group.connect_client(delegations=False) for _ in range(3))
    data = os.urandom(1 << 20)
    for path, size_mib in (("ledger", 1), ("obsolete", 80)):
        with writer.open(path, "x+") as file:
            file.write(0, data * size_mib)
    file = writer.open("export", "x+")
    for index in range(300):
        if error := call_with_timeout(lambda: file.write(index << 20, data), TIMEOUT_SECONDS):
            break
    print(f"write {index}: {error!r}\n{group.run_command('a', 'admin', 'health').stdout}")
    if "--restart" in sys.argv:
        group.kill_processes(names)
        group.start_members(names)

    def read_ledger():
        with reader.open("ledger") as ledger, ledger.lock():
            return ledger.read(0, len(data)) == data

    removal = call_with_timeout(lambda: remover.remove("obsolete"), TIMEOUT_SECONDS)
    is_read = call_with_timeout(read_ledger, TIMEOUT_SECONDS)
    return (
        removal is None and is_read is True,
        "removal=None is_read=True",
        f"{removal=} {is_read=}; {group.describe_member('a')}",
    )


run_scenario(run_test)
