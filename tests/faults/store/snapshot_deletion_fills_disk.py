#!/usr/bin/env python3
"""On a full disk, `delete-snapshot` stops the store for good if one directory has a large history.

Snapshots hold 420,000 long names that have left a directory. Its history is rewritten in one piece,
which does not fit. --control deletes no snapshot.
"""
import os
import time

from fragmented_pool import write_interleaved_files
from store_harness import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    OK,
    Server,
    format_status,
    get_free_bytes,
    get_status,
    pack_opaque,
    pack_putfh,
    pack_uint32,
    run_scenario,
    poll_until,
)

CLIENT_COUNT = 50
NAME_COUNT = 10000
SNAPSHOT_COUNT = 42


def send_requests(clients, requests):
    for start in range(0, len(requests), len(clients)):
        for client, request in zip(clients, requests[start : start + len(clients)]):
            client.send_request(request)
        for client in clients:
            client.receive_reply()


def run(workspace):
    disk = workspace.mount_tmpfs(1900)
    server = Server(workspace, disk + "/data").start()
    clients = [server.connect() for _ in range(CLIENT_COUNT)]
    client = clients[0]
    handle, directory = client.create_file("ledger"), client.create_directory("spool")
    names = [os.urandom(125).hex() for _ in range(NAME_COUNT)]
    linked_handles = [client.create_file(f"template-{index}") for index in range(100)]
    for index, name in enumerate(names):
        client.create_link(linked_handles[index % 100], name, directory)
    for day in range(SNAPSHOT_COUNT):
        server.run_admin("create-snapshot", f"day-{day}")
        old_names, names = names, [os.urandom(125).hex() for _ in names]
        renames = [
            pack_uint32(29) + pack_opaque(old) + pack_opaque(new)
            for old, new in zip(old_names, names)
        ]
        send_requests(
            clients,
            [
                [pack_putfh(directory), pack_uint32(32), *renames[start : start + 10]]
                for start in range(0, NAME_COUNT, 10)
            ],
        )
    time.sleep(3)
    # 4,096 further old versions start a pass of the archiver, which moves the directory's last ones
    # to its history.
    for index in range(42):
        server.run_admin("create-snapshot", f"later-{index}")
        for linked_handle in linked_handles:
            client.set_mode(linked_handle, 0o666)
    time.sleep(3)
    write_interleaved_files(client, ["large-1", "large-2", "large-3", "large-4"], 2 << 30)
    print(
        f"the disk is full: {get_free_bytes(disk) // MIB} MiB free; history.0 has"
        f" {os.path.getsize(disk + '/data/history.0') // MIB} MiB"
    )
    if not IS_CONTROL:
        server.run_admin("delete-snapshot", "day-0")
    time.sleep(5)
    for index in range(1, 5):
        client.remove_name(f"large-{index}")

    def write_record():
        return get_status(client.write_data, handle, 0, b"x" * BLOCK_SIZE)

    expected = "a write succeeds after the large files are deleted"
    if poll_until(lambda: write_record() == OK, 35, 1):
        return True, expected, "NFS4_OK"
    first_status = write_record()
    server.stop()
    client = server.start().connect()
    time.sleep(5)
    poll_until(lambda: write_record() == OK, 10, 1)
    return (
        False,
        expected,
        (
            f"{format_status(first_status)} after 35 s, {format_status(write_record())} after a"
            f" restart; free={get_free_bytes(disk)} bytes,"
            f" reserve={os.path.getsize(disk + '/data/reserve')} bytes"
        ),
    )


run_scenario(run)
