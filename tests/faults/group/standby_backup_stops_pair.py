#!/usr/bin/env python3
"""A slow backup on the standby of a pair with equal disks stops the group, also after it ends.

The backup keeps the overwritten blocks on the standby only, whose disk therefore fills first.
--control runs the backup on the primary, where writes get ENOSPC and other calls continue.
"""

import os
import subprocess

from group_harness import IS_CONTROL, PROGRAM, call_with_timeout, run_scenario

TIMEOUT_SECONDS = 40
FILE_SIZE_MIB = 170


def run_test(group):
    for name in "ab":
        group.mount_tmpfs(name, 300)
    group.start_group("ab")
    writer, reader = (group.connect_client() for _ in range(2))
    writer.open("other", "x+").close()
    data = os.urandom(1 << 20)
    file = writer.open("ledger", "x+")
    file.write(0, data * FILE_SIZE_MIB)
    data_directory = group.directory / ("a" if IS_CONTROL else "b")
    backup = group.processes["backup"] = subprocess.Popen(
        [PROGRAM, "backup", "-", "--data-dir", data_directory],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    backup.stdout.read(1 << 20)
    for index in range(FILE_SIZE_MIB):
        if error := call_with_timeout(lambda: file.write(index << 20, data), TIMEOUT_SECONDS):
            break
    print(f"write {index}: {error!r}")

    def lock_other_file():
        with reader.open("other") as other, other.lock():
            return "locked"

    result = call_with_timeout(lock_other_file, TIMEOUT_SECONDS)
    backup.stdout.read()
    print(f"after the backup: {call_with_timeout(lock_other_file, 2 * TIMEOUT_SECONDS)!r}")
    return result == "locked", "'locked'", repr(result)


run_scenario(run_test)
