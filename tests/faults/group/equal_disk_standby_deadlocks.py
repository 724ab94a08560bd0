#!/usr/bin/env python3
"""Overwrites on a nearly full group of two fill the standby's equal disk, and stop the group.

The primary waits for its own checkpoints to free replaced blocks, but not for the standby's. Syncs
of the standby's checkpoints take 300 ms during the overwrites. --control leaves out that delay.
"""

import contextlib
import errno
import itertools
import os
import time

from group_harness import IS_CONTROL, HarnessError, call_with_timeout, run_scenario

DISK_SIZE_MIB = 850
FILE_DATA = os.urandom(8 << 20)


def write_file(client, path):
    with client.open(path, "c+") as file:
        file.write(0, FILE_DATA)


def run_test(group):
    group.log_size_mib = None
    group.enable_disk_faults()
    for name in "ab":
        group.mount_tmpfs(name, DISK_SIZE_MIB)
    group.start_group("ab")
    client = group.connect_client()

    def fill_disk():
        for index in itertools.count():
            write_file(client, f"ledger{index:03}")

    def overwrite_files():
        for path in 4 * paths:
            with contextlib.suppress(OSError):
                write_file(client, path)

    if (error := call_with_timeout(fill_disk, 40)).errno != errno.ENOSPC:
        raise HarnessError(f"filling the disk ended with {error!r}")
    paths = sorted(client.list_directory())
    for _ in range(4):
        client.remove(paths.pop())
    time.sleep(2)
    print(f"admin health: status {group.run_command('a', 'admin', 'health').returncode}")

    group.set_disk_fault("b", None if IS_CONTROL else "300 metadata")
    write_error = call_with_timeout(overwrite_files, 25)
    group.set_disk_fault("b", None)
    removal_error = call_with_timeout(lambda: client.remove(paths.pop()), 15)
    group.kill_processes("b")
    group.start_members("b")
    final_error = call_with_timeout(lambda: client.remove(paths.pop()), 15)
    return (
        removal_error is None and final_error is None,
        "removals complete once the delay has ended",
        (
            f"overwrites: {write_error!r}; removal: {removal_error!r}; after b's restart:"
            f" {final_error!r}"
        ),
    )


run_scenario(run_test)
