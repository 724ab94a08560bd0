#!/usr/bin/env python3
"""Record updates on a nearly full disk stop the store for good; deletions free nothing.

Clients update one 4 KiB record in each ledger, pass after pass, until the disk is full. Then every
ledger is deleted. --control updates consecutive records instead of scattered ones, so that few
index nodes are needed.
"""

import os
import random
import time

from store_harness import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    NOSPC,
    OK,
    Server,
    format_status,
    get_free_bytes,
    get_status,
    pack_putfh,
    pack_write,
    run_scenario,
    poll_until,
)

LEDGER_COUNT = 600
CLIENT_COUNT = 60
RECORD_COUNT = 12800  # 50 MiB for each ledger


def run(workspace):
    disk = workspace.mount_tmpfs(1400)
    server = Server(workspace, disk + "/data").start()
    clients = [server.connect() for _ in range(CLIENT_COUNT)]
    client = clients[0]
    handles = [client.create_file(f"ledger-{index}") for index in range(LEDGER_COUNT)]
    other_handle = client.create_file("other")
    record_indexes = list(range(RECORD_COUNT))
    if not IS_CONTROL:
        random.Random(1).shuffle(record_indexes)
    statuses = set()
    for pass_index, record_index in enumerate(record_indexes):
        if pass_index == 250:
            # Other data brings the space that clients see down to 64 MiB.
            for offset in range(0, client.get_available_bytes() - 64 * MIB, MIB):
                client.write_data(other_handle, offset, b"o" * MIB)
        for start in range(0, LEDGER_COUNT, CLIENT_COUNT):
            for writer, handle in zip(clients, handles[start:]):
                writer.send_request(
                    [pack_putfh(handle), pack_write(record_index * BLOCK_SIZE, b"r" * BLOCK_SIZE)]
                )
            statuses |= {get_status(writer.receive_reply) for writer in clients}
        if NOSPC in statuses:
            break
    time.sleep(1)
    print(
        f"NFS4ERR_NOSPC in pass {pass_index + 1}; the file system has {get_free_bytes(disk)} bytes"
        f" free, and the reserve {os.path.getsize(disk + '/data/reserve')}"
    )
    for index in range(LEDGER_COUNT):
        client.remove_name(f"ledger-{index}")

    def write_record():
        return get_status(client.write_data, other_handle, 0, b"x" * BLOCK_SIZE)

    expected = f"a write succeeds after all {LEDGER_COUNT} ledgers are deleted"
    if poll_until(lambda: write_record() == OK, 35, 0.5):
        return True, expected, "NFS4_OK"
    first_status = write_record()
    print("health:", server.get_health())
    print("backup:", server.run_command("backup", workspace.path + "/backup").stdout.strip())
    server.stop()
    print("check:", server.run_command("check").stdout.strip())
    print("export:", server.run_command("export", workspace.path + "/export").stdout.strip()[-200:])
    client = server.start().connect()
    poll_until(lambda: write_record() == OK, 10, 0.5)
    return (
        False,
        expected,
        (
            f"{format_status(first_status)} 35 s after the deletions,"
            f" {format_status(write_record())} 10 s after a restart;"
            f" files={client.list_directory()}, free bytes={get_free_bytes(disk)}"
        ),
    )


run_scenario(run)
