#!/usr/bin/env python3
"""The power fails after a checkpoint that has synced only its own ranges of the pool, because the
writeback of later writes is behind. Every acknowledged write must survive.

With --failed-sync that sync fails, and the server must exit. --ignore-range-syncs checks the test:
it undoes the synced ranges too, and expects damage.
"""
import collections
import os
import random
import struct
import sys
import time
from pathlib import Path

from store_harness import MIB, DiskFaults, NfsError, Server, poll_until, run_scenario

CHECKPOINT_INTERVAL_MIB = 64
RECORD_HEADER = struct.Struct("5Q")
OLD_BYTES, FILE_SYNC, FILE_SYSTEM_SYNC, RANGE_SYNC = 1, 2, 3, 4
Write = collections.namedtuple("Write", "position offset old_bytes")


def list_unsynced_writes(undo_log):
    """Return the writes of each inode that no sync covers. See disk_faults.c for the records."""
    writes, position = collections.defaultdict(list), 0
    while position + RECORD_HEADER.size <= len(undo_log):
        kind, inode, offset, _, length = RECORD_HEADER.unpack_from(undo_log, position)
        end_position = position + RECORD_HEADER.size + length
        if end_position > len(undo_log):
            break
        data = undo_log[end_position - length:end_position]
        if kind == OLD_BYTES:
            writes[inode].append(Write(position, offset, data))
        elif kind != RANGE_SYNC or "--ignore-range-syncs" not in sys.argv:
            start, size = struct.unpack("2Q", data) if kind == RANGE_SYNC else (0, 2**63)
            for key in list(writes) if kind == FILE_SYSTEM_SYNC else [inode]:
                writes[key] = [
                    write for write in writes[key]
                    if write.position >= offset
                    or not start <= write.offset <= start + size - len(write.old_bytes)
                ]
        position = end_position
    return writes


def undo_unsynced_writes(undo_path, directory):
    """Return the number of bytes that the pool has lost."""
    writes = list_unsynced_writes(memoryview(Path(undo_path).read_bytes()))
    for path in filter(Path.is_file, Path(directory).rglob("*")):
        with open(path, "r+b", buffering=0) as file:
            for write in reversed(writes[path.stat().st_ino]):
                os.pwrite(file.fileno(), write.old_bytes, write.offset)
    return sum(len(write.old_bytes) for write in writes[os.stat(directory + "/blocks/0").st_ino])


def run(workspace):
    faults = DiskFaults(workspace)
    disk = workspace.mount_tmpfs(1200)
    directory, undo_path = disk + "/data", disk + "/undo"
    server = Server(workspace, directory, ["--lease-seconds=10"])
    client = server.start().connect()
    handle = client.create_file("ledger")
    client.end_client_id()
    server.stop()
    server.environment.update(faults.environment, DISK_UNDO_LOG=undo_path,
                              DISK_UNDO_PREFIX=directory)
    client = server.start().connect()
    data = random.Random(1).randbytes(2 * CHECKPOINT_INTERVAL_MIB * MIB)
    has_failed_sync = "--failed-sync" in sys.argv
    faults.set_rule(0, faults.WRITEBACK, "/blocks/0", 0, delay_ms=10**6)
    faults.set_rule(1, faults.WRITEBACK, "/blocks/0", 0, delay_ms=100,
                    offset=(CHECKPOINT_INTERVAL_MIB + 8) * MIB)
    faults.set_rule(2, faults.RANGE_SYNC, "/blocks/0", 5 if has_failed_sync else 0)
    checkpoint_count = server.get_metrics()["checkpoints_total"]
    first_size = (CHECKPOINT_INTERVAL_MIB + 1) * MIB
    for start, end in (0, first_size), (first_size, len(data)):
        client.write_data(handle, start, data[start:end])
        assert poll_until(lambda: server.get_metrics()["write_buffer_bytes"] == 0, 60)
        time.sleep(1)  # The checkpoint starts after the first part. No metric shows that.
    faults.clear_rule(0)
    assert poll_until(lambda: faults.get_hit_count(2) > 0, 60), "no range was synced"
    if not has_failed_sync:
        assert poll_until(lambda: server.get_metrics()["checkpoints_total"] > checkpoint_count, 60)
    elif not poll_until(lambda: server.process.poll() == 1, 30):
        return False, "exit status 1 after the failed sync", server.process.poll()
    server.kill()
    lost_size = undo_unsynced_writes(undo_path, directory)
    assert lost_size > 8 * MIB, f"{lost_size=}"
    del server.environment["LD_PRELOAD"]
    try:
        is_intact = server.start().connect().read_data(handle, 0, len(data)) == data
    except NfsError:
        is_intact = False
    expects_intact = "--ignore-range-syncs" not in sys.argv
    return is_intact == expects_intact, f"is_intact={expects_intact}", f"{is_intact=}, {lost_size=}"


run_scenario(run)
