#!/usr/bin/env python3
"""Intermittent read errors make the scrub discard intact data for good, on a server that no client
uses.

During the first scrub pass, 70% of the reads that reach the device fail for 30 s. No byte on the
disk is changed. --control makes every such read fail during those 30 s, which loses nothing.
"""
import os
import time

from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IS_CONTROL,
    OK,
    Server,
    evict_page_cache,
    get_status,
    run_scenario,
    poll_until,
)

FILE_COUNT = 150
FILE_SIZE = 320 * BLOCK_SIZE


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(
        workspace, workspace.path + "/data", ["--scrub-mib-per-second", "64"], faults.environment
    ).start()
    start_time = time.monotonic()
    client = server.connect()
    contents = {
        client.create_file(f"ledger-{index}"): os.urandom(FILE_SIZE) for index in range(FILE_COUNT)
    }
    for handle, data in contents.items():
        client.write_data(handle, 0, data)
    client.close()
    time.sleep(max(0, start_time + 57 - time.monotonic()))  # The first pass starts after 60 s.
    evict_page_cache(server.data_directory + "/blocks/0")
    faults.set_rule(
        0, faults.DEVICE_READ, "/blocks/0", per_million=10**6 if IS_CONTROL else 700000
    )
    time.sleep(33)
    assert faults.get_hit_count(0) > 0
    faults.clear_rule(0)
    poll_until(lambda: server.get_health()[0] == 0, 10, 1)
    server.stop()
    server.environment = dict(os.environ)
    client = server.start().connect()
    lost_count = sum(
        get_status(client.read_data, handle, 0, FILE_SIZE) != OK
        or client.read_data(handle, 0, FILE_SIZE) != data
        for handle, data in contents.items()
    )
    print("health:", server.get_health()[1][:400])
    print(*[line for line in server.read_log().splitlines() if "was lost" in line][:1])
    return (
        lost_count == 0,
        (
            f"all {FILE_COUNT} files are readable once the device has recovered and the server has"
            " restarted"
        ),
        f"{lost_count} files give NFS4ERR_IO",
    )


run_scenario(run)
