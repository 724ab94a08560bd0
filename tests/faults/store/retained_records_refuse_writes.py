#!/usr/bin/env python3
"""After a read outage, one damaged block makes partial writes to all of its file fail for good.

The records of the restored blocks still count against the limit of 16,384 retained blocks.
--control damages no block.
"""
from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IO,
    IS_CONTROL,
    OK,
    Server,
    find_bytes,
    flip_bit,
    format_status,
    get_status,
    pack_write,
    run_scenario,
    poll_until,
)

BLOCK_COUNT = 17001
WRITES_PER_CALL = 10
HEADER = b"header of the ledger".ljust(BLOCK_SIZE)


def run(workspace):
    disk = workspace.mount_tmpfs(1000)
    faults = DiskFaults(workspace)
    server = Server(workspace, disk + "/data", ["--log-size-mib", "16"], faults.environment).start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, HEADER.ljust(BLOCK_COUNT * BLOCK_SIZE, b"o"))
    server.force_checkpoint(client)
    if not IS_CONTROL:
        pool_path = server.data_directory + "/blocks/0"
        flip_bit(pool_path, find_bytes(pool_path, HEADER))

    def write_record():
        return get_status(client.write_data, handle, BLOCK_SIZE + 1, b"o")

    faults.set_rule(0, faults.READ, "/blocks/0")
    for first_index in range(1, BLOCK_COUNT, WRITES_PER_CALL):
        indexes = range(first_index, first_index + WRITES_PER_CALL)
        writes = [pack_write(index * BLOCK_SIZE + 1, b"o") for index in indexes]
        get_status(client.call_on_file, handle, *writes)
    assert poll_until(lambda: write_record() == IO, 60)
    faults.clear_rule(0)
    size = (BLOCK_COUNT - 1) * BLOCK_SIZE
    assert client.read_data(handle, BLOCK_SIZE, size) == b"o" * size
    poll_until(lambda: write_record() == OK, 60)
    status = write_record()
    assert client.read_data(handle, BLOCK_SIZE, size) == b"o" * size
    return status == OK, "a partial write to an intact block succeeds", format_status(status)


run_scenario(run)
