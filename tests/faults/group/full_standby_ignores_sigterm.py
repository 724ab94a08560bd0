#!/usr/bin/env python3
"""A standby whose disk has filled does not exit after SIGTERM.

With --delete, the files are deleted instead, and the standby must rejoin.
--control gives it a disk that does not fill.
"""

import errno
import os
import sys

from group_harness import IS_CONTROL, poll_until, run_scenario

TIMEOUT_SECONDS = 60


def try_write(file, offset, data):
    """The group has no space while b, on a busy host, is out of sync."""
    try:
        file.write(offset, data)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def run_test(group):
    for name in "abc":
        group.mount_tmpfs(name, 200 if name == "c" and not IS_CONTROL else 400)
    group.start_group("abc")
    data = os.urandom(1 << 20)
    client = group.connect_client()
    with client.open("export", "x+") as file:
        # Stops before the primary's log overwrites what c lacks.
        for index in range(186):
            assert poll_until(lambda: try_write(file, index << 20, data), TIMEOUT_SECONDS)
    if "--delete" in sys.argv:
        client.remove("export")
        primary = poll_until(lambda: group.find_primary("abc"), TIMEOUT_SECONDS)
        return bool(primary), "c rejoins, because the store is empty", group.describe_member("a")
    process = group.processes["c"]
    process.terminate()
    poll_until(lambda: process.poll() is not None, TIMEOUT_SECONDS)
    return process.poll() == 0, f"status=0 within {TIMEOUT_SECONDS} s", f"status={process.poll()}"


run_scenario(run_test)
