#!/usr/bin/env python3
"""A member whose disk filled during a snapshot stays out, after deletions and after its restart.

While c is down, the group stores more than fits on c's disk. That file is then deleted.
--control deletes the file before c returns.
"""

import os

from group_harness import IS_CONTROL, poll_until, run_scenario


def write_file(client, path, size_mib):
    data = os.urandom(1 << 20)
    with client.open(path, "w+") as file:
        for index in range(size_mib):
            file.write(index << 20, data)


def count_stream_ends(group):
    return sum(group.read_log(name).count("the stream to c ended") for name in "ab")


def run_test(group):
    for name in "abc":
        group.mount_tmpfs(name, 300 if name == "c" else 500)
    group.start_group("abc")
    client = group.connect_client()
    write_file(client, "ledger", 1)
    group.stop_members("c")
    write_file(client, "export", 300)
    if not IS_CONTROL:
        group.start_members("c")
        # The first attempt copies the changes, and the second one every file.
        poll_until(lambda: "No space left" in group.read_log("c"), 60)
        end_count = count_stream_ends(group)
        poll_until(lambda: count_stream_ends(group) >= end_count + 2, 60)
    client.remove("export")
    if not IS_CONTROL and not poll_until(lambda: group.find_primary("abc"), 5):
        group.stop_members("c")
    if "c" not in group.processes:
        group.start_members("c")
    is_in_sync = poll_until(lambda: group.find_primary("abc"), 60) is not None
    warnings = [line for line in group.read_log("c").splitlines() if "cannot follow" in line]
    return (
        is_in_sync,
        "c catches up on 1 MiB of data with a disk of 300 MiB",
        f"{is_in_sync=}; {warnings[-1:]}",
    )


run_scenario(run_test)
