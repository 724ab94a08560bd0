#!/usr/bin/env python3
"""With two damaged blocks at the ends of a large file, the scrub spends its time reading all blocks
between them.

A pass over 150 MiB should start after 90 s and take 10 s. --control damages two adjacent blocks
instead.
"""
import os
import time

from store_harness import (
    BLOCK_SIZE,
    IO,
    IS_CONTROL,
    MIB,
    Server,
    find_bytes,
    flip_bit,
    get_status,
    run_scenario,
    poll_until,
)

FILE_SIZE = 150 * MIB


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(1300) + "/data").start()
    start_time = time.monotonic()
    client = server.connect()
    large_handle, small_handle = client.create_file("large"), client.create_file("small")
    client.write_data(large_handle, 0, b"d" * FILE_SIZE)
    locations = [
        (large_handle, 0),
        (large_handle, BLOCK_SIZE if IS_CONTROL else FILE_SIZE - BLOCK_SIZE),
        (small_handle, 0),
    ]
    blocks = [os.urandom(BLOCK_SIZE) for _ in locations]
    for location, block in zip(locations, blocks):
        client.write_data(*location, block)
    time.sleep(2)
    pool_path = server.data_directory + "/blocks/0"
    for block in blocks:
        flip_bit(pool_path, find_bytes(pool_path, block))
    assert all(
        get_status(client.read_data, *location, BLOCK_SIZE) == IO for location in locations[:2]
    )
    is_found = poll_until(
        lambda: "/small" in server.get_health()[1], start_time + 112 - time.monotonic(), 1
    )
    return (
        is_found,
        "the scrub reports the damage in /small about 100 s after the start",
        (
            f"{'reported' if is_found else 'not reported'} after"
            f" {time.monotonic() - start_time:.0f} s; scrubbed_bytes_total is"
            f" {server.get_metrics()['scrubbed_bytes_total'] / MIB:.0f} MiB"
        ),
    )


run_scenario(run)
