#!/usr/bin/env python3
"""On a disk that was full once, new files make checkpoints fail for good. No other program uses the
disk.

Clients fill the disk, delete half of the data, and create small files while space_avail shows over
100 MiB. Then they delete the rest of the data. --control creates 10,000 files instead of up to
250,000.
"""
import os
import time

from fragmented_pool import write_interleaved_files
from store_harness import (
    BLOCK_SIZE,
    CURRENT_STATEID,
    IS_CONTROL,
    MIB,
    OK,
    Server,
    format_status,
    get_free_bytes,
    get_status,
    pack_mode,
    pack_opaque,
    pack_putfh,
    pack_uint32,
    pack_uint64,
    run_scenario,
    poll_until,
)

CLIENT_COUNT = 50
FILE_COUNT = 10000 if IS_CONTROL else 250000


def pack_creation(client, name):
    return [
        pack_putfh(None),
        pack_uint32(18, 0, 0x403, 0)
        + pack_uint64(client.client_id)
        + pack_opaque("owner")
        + pack_uint32(1, 0)
        + pack_mode(0o666)
        + pack_uint32(0)
        + pack_opaque(name),
        pack_uint32(4, 0) + CURRENT_STATEID,
    ]


def create_files(clients, names):
    """Return the number of requests that succeeded before the first failure."""
    count = 0
    for start in range(0, len(names), len(clients)):
        batch = list(zip(clients, names[start : start + len(clients)]))
        for client, name in batch:
            client.send_request(pack_creation(client, name))
        statuses = [get_status(client.receive_reply) for client, _ in batch]
        count += statuses.count(OK)
        if set(statuses) != {OK}:
            print("stopped by", {format_status(status) for status in statuses})
            break
    return count


def run(workspace):
    disk = workspace.mount_tmpfs(900)
    server = Server(workspace, disk + "/data").start()
    clients = [server.connect(20) for _ in range(CLIENT_COUNT)]
    client = clients[0]
    handle = client.create_file("ledger")
    write_interleaved_files(client, ["first", "second"], 1 << 30)
    client.remove_name("first")
    assert poll_until(lambda: client.get_available_bytes() > 100 * MIB, 40)
    print(
        f"space_avail is {client.get_available_bytes() // MIB} MiB; the file system has"
        f" {get_free_bytes(disk) // MIB} MiB free"
    )
    count = create_files(clients, [f"invoice-2027-{index:07}.pdf" for index in range(FILE_COUNT)])
    print(
        f"created {count} files; metadata has"
        f" {os.path.getsize(disk + '/data/metadata') // MIB} MiB; the file system has"
        f" {get_free_bytes(disk) // MIB} MiB free"
    )
    expected = "writes succeed after all file data is deleted"
    try:
        client.remove_name("second")
        checkpoint_count = server.get_metrics()["checkpoints_total"]
        poll_until(lambda: server.get_metrics()["checkpoints_total"] > checkpoint_count, 35, 1)
        statuses = []
        for _ in range(5):
            time.sleep(1)
            statuses.append(
                format_status(get_status(client.write_data, handle, 0, b"x" * BLOCK_SIZE))
            )
    except TimeoutError:
        statuses = ["no reply within 20 s"]
    metrics = server.get_metrics()
    print("health:", server.get_health())
    return (
        set(statuses) == {"NFS4_OK"},
        expected,
        (
            f"{statuses}; pool_used_bytes={metrics['pool_used_bytes']:.0f},"
            f" log_used_bytes={metrics['log_used_bytes']:.0f},"
            f" reserve={os.path.getsize(disk + '/data/reserve')} bytes,"
            f" free={get_free_bytes(disk)} bytes"
        ),
    )


run_scenario(run)
