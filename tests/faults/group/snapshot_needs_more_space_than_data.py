#!/usr/bin/env python3
"""A returning member never catches up, although its disk is as large as the primary's.

While c is stopped, one file is shortened and an older one grows by as much. The snapshot copies
files in order of creation, so it fills c's disk before it frees anything, and repeats for ever.
--control lets the newer file grow instead.
"""

import os
import time

from group_harness import IS_CONTROL, poll_until, run_scenario

DISK_SIZE_MIB = 500
FILE_SIZE_MIB = 260


def fill_file(file):
    data = os.urandom(1 << 20)
    for index in range(FILE_SIZE_MIB):
        file.write(index << 20, data)


def run_test(group):
    for name in "abc":
        group.mount_tmpfs(name, DISK_SIZE_MIB)
    group.start_group("abc")
    client = group.connect_client()
    files = [client.open(path, "x+") for path in ("older", "newer")]
    growing_file, shrinking_file = reversed(files) if IS_CONTROL else files
    fill_file(shrinking_file)
    group.wait_for_primary()
    group.stop_members("c")
    shrinking_file.set_size(4096)
    time.sleep(1)
    fill_file(growing_file)

    group.start_members("c")
    is_in_sync = poll_until(lambda: group.find_primary("abc"), 40) is not None
    warnings = [line for line in group.read_log("c").splitlines() if "cannot follow" in line]
    return (
        is_in_sync,
        f"c catches up on {FILE_SIZE_MIB} MiB of data with a disk of {DISK_SIZE_MIB} MiB",
        f"{is_in_sync=}; {warnings[-1:]}",
    )


run_scenario(run_test)
