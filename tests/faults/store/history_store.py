"""Builds a store in which a snapshot's version of one file has moved to history.0."""
import os
import time

from store_harness import BLOCK_SIZE, MIB, poll_until

FILLER_COUNT = 4200  # Old versions are archived once there are 4,096.


def archive_snapshot(server, client, old_data, new_data):
    """Write /ledger, create the snapshot "old", and overwrite the file. Its history is block 0 of
    history.0.
    """
    directory = client.create_directory("small-files")
    handle = client.create_file("ledger")
    client.write_data(handle, 0, old_data)
    padding_handle = client.create_file("padding")
    filler_handles = [
        client.create_file(f"file-{index}", directory) for index in range(FILLER_COUNT)
    ]
    server.run_admin("create-snapshot", "old")
    client.write_data(handle, 0, new_data)
    client.set_size(handle, len(new_data))
    for filler_handle in filler_handles:
        client.set_mode(filler_handle, 0o644)
    history_path = server.data_directory + "/history.0"
    assert poll_until(
        lambda: os.path.exists(history_path) and os.path.getsize(history_path) >= 4000 * BLOCK_SIZE,
        20,
    )
    time.sleep(1)
    checkpoint_count = server.get_metrics()["checkpoints_total"]
    for _ in range(66):
        client.write_data(padding_handle, 0, bytes(MIB))
    assert poll_until(lambda: server.get_metrics()["checkpoints_total"] > checkpoint_count, 40)
    return handle
