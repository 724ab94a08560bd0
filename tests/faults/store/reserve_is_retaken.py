#!/usr/bin/env python3
"""If the pool has 32 MiB free, the server allocates the released reserve again before the failed
write is repeated.

Another program takes the last block. No checkpoint succeeds from then on, so deleting all data
frees nothing. --control omits the earlier deletion that gave the pool its scattered free blocks.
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
    disk = workspace.mount_tmpfs(900)
    server = Server(workspace, disk + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")
    write_interleaved_files(client, ["first", "second"], 120 * MIB)
    if not IS_CONTROL:
        client.remove_name("first")
    assert poll_until(lambda: server.get_metrics()["log_used_bytes"] == 0, 40, 1)
    server.stop()
    client = server.start().connect()
    time.sleep(1)
    fill_file_system(disk + "/other-program")
    for name in set(client.list_directory()) - {"ledger"}:
        client.remove_name(name)
    poll_until(lambda: server.get_metrics()["checkpoints_total"] > 0, 60, 1)

    def write_record():
        return get_status(client.write_data, handle, 0, b"x" * BLOCK_SIZE)

    poll_until(lambda: write_record() == OK, 10, 1)
    metrics = server.get_metrics()
    return (
        write_record() == OK and metrics["checkpoints_total"] > 0,
        "a checkpoint uses the reserve, and writes succeed after all data is deleted",
        (
            f"{format_status(write_record())};"
            f" checkpoints_total={metrics['checkpoints_total']:.0f},"
            f" pool_used_bytes={metrics['pool_used_bytes']:.0f},"
            f" reserve={os.path.getsize(disk + '/data/reserve')} bytes,"
            f" free={get_free_bytes(disk)} bytes"
        ),
    )


run_scenario(run)
