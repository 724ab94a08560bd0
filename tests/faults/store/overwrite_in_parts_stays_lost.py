#!/usr/bin/env python3
"""A damaged block whose bytes are all overwritten, by 1,000-byte writes, stays unreadable.

--control rewrites the file with 4,096-byte writes.
"""
import os
import time

from store_harness import (
    BLOCK_SIZE,
    IO,
    IS_CONTROL,
    OK,
    Server,
    find_bytes,
    flip_bit,
    format_status,
    get_status,
    run_scenario,
)


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(800) + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")
    old_data, new_data = os.urandom(4 * BLOCK_SIZE), os.urandom(4 * BLOCK_SIZE)
    client.write_data(handle, 0, old_data)
    server.force_checkpoint(client)
    pool_path = server.data_directory + "/blocks/0"
    flip_bit(pool_path, find_bytes(pool_path, old_data[BLOCK_SIZE : 2 * BLOCK_SIZE]))
    assert get_status(client.read_data, handle, 0, len(old_data)) == IO
    write_size = BLOCK_SIZE if IS_CONTROL else 1000
    statuses = {
        get_status(client.write_data, handle, offset, new_data[offset : offset + write_size])
        for offset in range(0, len(new_data), write_size)
    }
    expected = (
        "a refused write, or the new contents after every byte of the file was rewritten with"
        " FILE_SYNC"
    )
    if statuses != {OK}:
        return True, expected, "a write was refused"
    time.sleep(5)
    status = get_status(client.read_data, handle, 0, len(new_data))
    return (
        status == OK and client.read_data(handle, 0, len(new_data)) == new_data,
        expected,
        f"all writes succeeded; READ gives {format_status(status)}; health={server.get_health()}",
    )


run_scenario(run)
