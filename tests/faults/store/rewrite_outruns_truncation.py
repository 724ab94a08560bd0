#!/usr/bin/env python3
"""On a nearly full disk, a large file is truncated and at once rewritten with half of its size.

A write gets NFS4ERR_NOSPC, because the truncated blocks are freed in the background. --control
waits for them.
"""
from store_harness import IS_CONTROL, MIB, OK, Server, get_status, poll_until, run_scenario

PART_SIZE = MIB // 2
ROUND_COUNT = 6


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(700) + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")

    def write_parts(max_count):
        """Returns the number of parts before the first refusal."""
        for index in range(max_count):
            if get_status(client.write_data, handle, index * PART_SIZE, b"d" * PART_SIZE) != OK:
                return index
        return max_count

    def wait_for_space(byte_count):
        poll_until(lambda: client.get_available_bytes() >= byte_count, 60)

    full_count = write_parts(700 * MIB // PART_SIZE)
    # A store that is already full refuses writes until it has applied the truncation.
    nearly_full_count = full_count - 16
    client.set_size(handle, nearly_full_count * PART_SIZE)
    counts = []
    for _ in range(ROUND_COUNT):
        wait_for_space(2 * MIB)
        client.set_size(handle, 0)
        if IS_CONTROL:
            wait_for_space(full_count * PART_SIZE * 3 // 4)
        counts.append(write_parts(full_count // 2))
        wait_for_space(full_count * PART_SIZE // 4)
        write_parts(nearly_full_count)
    expected = [full_count // 2] * ROUND_COUNT
    return counts == expected, f"parts written in each round: {expected}", counts


run_scenario(run)
