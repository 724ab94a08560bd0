#!/usr/bin/env python3
"""Renames get NFS4ERR_NOSPC although the server reports tens of MiB as available.

Clients fill the disk, and remove a quarter of their data. The pool keeps those blocks, so a burst
of audit events finds the file system too full. Long paths make the events large.
With --control the clients write only half as much.
"""

import os
import time

from store_harness import (IS_CONTROL, MIB, NOSPC, OK, Server, get_status, poll_until,
                           run_scenario)

DIRECTORY_DEPTH, RENAME_COUNT = 14, 6000
WRITE_SIZE = 64 << 10


def run(workspace):
    disk = workspace.mount_tmpfs(1000)
    server = Server(workspace, disk + "/data").start()
    client, names = server.connect(), ["o" * 250, "c" * 250]
    directory = None
    for _ in range(DIRECTORY_DEPTH):
        directory = client.create_directory("d" * 250, directory)
    client.create_file(names[0], directory)
    handles = [client.create_file(f"ledger{index}") for index in range(4)]
    for offset in range(0, (50 if IS_CONTROL else 200) * MIB, WRITE_SIZE):
        statuses = {
            get_status(client.write_data, handle, offset, b"x" * WRITE_SIZE) for handle in handles
        }
        if statuses != {OK}:
            break
    client.remove_name("ledger0")
    if not poll_until(lambda: client.get_available_bytes() > 90 * MIB, 30, 0.1):
        raise RuntimeError("the removal did not free 90 MiB")
    refusal_times, available_sizes = [], []
    for _ in range(RENAME_COUNT):
        status = get_status(client.rename_entry, *names, directory, directory)
        if status == OK:
            names.reverse()
        elif status == NOSPC:
            refusal_times.append(time.monotonic())
            available_sizes.append(client.get_available_bytes())
    # It has every event that audit.log did not take at once.
    os.truncate(server.log_path, 0)
    refusal_count = sum(size > 16 * MIB for size in available_sizes)
    duration = refusal_times[-1] - refusal_times[0] if refusal_times else 0
    return (
        refusal_count == 0,
        "no rename gets NFS4ERR_NOSPC while 16 MiB are available",
        f"{refusal_count} do in {duration:.1f} s, with up to "
        f"{max(available_sizes, default=0) // MIB} MiB available",
    )


run_scenario(run)
