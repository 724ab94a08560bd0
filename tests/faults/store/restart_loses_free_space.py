#!/usr/bin/env python3
"""A restart forgets the blocks by which the pool has grown since the last checkpoint, so an almost
empty store is full.

Ten records are overwritten until the file system has under 28 MiB free; the server then restarts
with SIGTERM. --control does not restart it.
"""
import os
import time

from store_harness import (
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
    disk = workspace.mount_tmpfs(610)
    server = Server(workspace, disk + "/data").start()
    client = server.connect()
    handles = [client.create_file(f"ledger-{index}") for index in range(10)]
    for _ in range(2000):
        for handle in handles:
            client.write_data(handle, 0, b"balance=100")
        time.sleep(0.003)
        if get_free_bytes(disk) < 28 * MIB:
            break
    print(f"space_avail before: {client.get_available_bytes() / MIB:.1f} MiB")
    if not IS_CONTROL:
        server.stop()
        client = server.start().connect()
    for index in range(1, len(handles)):
        client.remove_name(f"ledger-{index}")

    def write_record():
        return get_status(client.write_data, handles[0], 0, b"balance=200")

    poll_until(lambda: write_record() == OK, 40, 1)
    metrics = server.get_metrics()
    return (
        write_record() == OK,
        "a write succeeds: the store holds one file of 11 bytes",
        (
            f"{format_status(write_record())}; space_avail={client.get_available_bytes()},"
            f" pool_used_bytes={metrics['pool_used_bytes']:.0f},"
            f" pool_free_bytes={metrics['pool_free_bytes']:.0f}, blocks/0 takes"
            f" {os.stat(disk + '/data/blocks/0').st_blocks * 512} bytes"
        ),
    )


run_scenario(run)
