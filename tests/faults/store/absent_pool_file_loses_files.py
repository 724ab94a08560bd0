#!/usr/bin/env python3
"""A server that starts with an empty `blocks` directory replays its log, and discards the index of
the files in it.

The pool's file is absent during one start (as when its file system is not mounted yet), and is then
put back unchanged. No client connects meanwhile. --control removes the `blocks` directory too,
which the server refuses.
"""
import os
import shutil
import time

from store_harness import BLOCK_SIZE, IS_CONTROL, OK, Server, StartError, get_status, run_scenario

BLOCK_COUNT = 2560


def run(workspace):
    disk = workspace.mount_tmpfs(900)
    server = Server(workspace, disk + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, b"o" * (BLOCK_COUNT * BLOCK_SIZE))
    server.force_checkpoint(client)
    client.write_data(handle, 0, b"n" * (40 * BLOCK_SIZE))
    server.stop()
    os.rename(disk + "/data/blocks", disk + "/blocks")
    if not IS_CONTROL:
        os.mkdir(disk + "/data/blocks")
    try:
        server.start()
        time.sleep(3)
        print("the server started without its pool; health:", server.get_health())
        server.stop()
    except StartError as error:
        print("the server refused to start:", str(error).splitlines()[-1])
    shutil.rmtree(disk + "/data/blocks", ignore_errors=True)
    os.rename(disk + "/blocks", disk + "/data/blocks")
    client = server.start().connect()
    lost_count = sum(
        get_status(client.read_data, handle, index * BLOCK_SIZE, BLOCK_SIZE) != OK
        for index in range(BLOCK_COUNT)
    )
    return (
        lost_count == 0,
        "the whole file is readable once the pool is back",
        f"{lost_count} of {BLOCK_COUNT} blocks give NFS4ERR_IO",
    )


run_scenario(run)
