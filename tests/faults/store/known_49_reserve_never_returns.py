#!/usr/bin/env python3
"""After the reserve was used, writes stay refused even when every region of the pool is wholly
free.

Another program takes the last blocks once. All data is then deleted. --control has no other
program.
"""
import os
import time

from fragmented_pool import fill_file_system, write_interleaved_files
from store_harness import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    OK,
    Server,
    format_status,
    get_free_bytes,
    get_status,
    run_scenario,
    poll_until,
)


def run(workspace):
    disk = workspace.mount_tmpfs(800)
    server = Server(workspace, disk + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")
    write_interleaved_files(client, ["large"], 150 * MIB)
    time.sleep(1)
    if not IS_CONTROL:
        fill_file_system(disk + "/other-program")
    client.remove_name("large")

    def write_record():
        return get_status(client.write_data, handle, 0, b"x" * BLOCK_SIZE)

    assert poll_until(
        lambda: server.get_metrics()["pool_free_bytes"] + get_free_bytes(disk) > 100 * MIB, 45, 1
    )
    time.sleep(2)
    poll_until(lambda: write_record() == OK, 35, 1)
    metrics = server.get_metrics()
    return (
        write_record() == OK,
        "a write succeeds after all 150 MiB of data are deleted",
        (
            f"{format_status(write_record())}; pool_used_bytes={metrics['pool_used_bytes']:.0f},"
            f" pool_free_bytes={metrics['pool_free_bytes']:.0f},"
            f" reserve={os.path.getsize(disk + '/data/reserve')} bytes"
        ),
    )


run_scenario(run)
