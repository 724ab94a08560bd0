#!/usr/bin/env python3
"""Reads of the pool fail for one second while a client writes, and a whole file is lost for good.

--control has no read error.
"""
import time

from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IS_CONTROL,
    OK,
    Server,
    evict_page_cache,
    format_status,
    get_status,
    run_scenario,
)

BLOCK_COUNT = 2560


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(workspace, workspace.path + "/data", environment=faults.environment).start()
    client = server.connect()
    large_handle, small_handle = client.create_file("large"), client.create_file("small")
    client.write_data(large_handle, 0, b"o" * (BLOCK_COUNT * BLOCK_SIZE))
    client.write_data(small_handle, 0, b"o" * BLOCK_SIZE)
    server.force_checkpoint(client)
    evict_page_cache(server.data_directory + "/blocks/0")
    if not IS_CONTROL:
        faults.set_rule(0, faults.DEVICE_READ, "/blocks/0")
    client.write_data(large_handle, 0, b"n" * (40 * BLOCK_SIZE))
    client.write_data(small_handle, 100, b"n" * 100)
    time.sleep(1)
    faults.clear_rule(0)
    if server.process.poll() is None:
        server.force_checkpoint(client)
    server.stop()
    client = server.start().connect()
    lost_count = sum(
        get_status(client.read_data, large_handle, index * BLOCK_SIZE, BLOCK_SIZE) != OK
        for index in range(BLOCK_COUNT)
    )
    status = get_status(client.read_data, small_handle, 100, 100)
    return (
        lost_count == 0 and status == OK,
        "everything is readable after the device has recovered",
        (
            f"{lost_count} of {BLOCK_COUNT} blocks are unreadable; the acknowledged partial write"
            f" gives {format_status(status)}"
        ),
    )


run_scenario(run)
