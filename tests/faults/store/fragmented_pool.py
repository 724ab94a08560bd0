"""Builds a store whose pool has scattered free blocks, as after years of updates and deletions."""
import contextlib
import time

from store_harness import NOSPC, get_status

PART_SIZE = 256 << 10


def write_interleaved_files(client, names, max_bytes):
    """Append to the files in turn, until `max_bytes` are written or the disk is full."""
    handles = [client.create_file(name) for name in names]
    for offset in range(0, max_bytes // len(names), PART_SIZE):
        for handle in handles:
            if get_status(client.write_data, handle, offset, b"d" * PART_SIZE) == NOSPC:
                return
        time.sleep(0.02)  # Each round gets its own batch of the apply thread.


def fill_file_system(path):
    """Take every free block of the file system with the file `path`, as another program would."""
    with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(65536))
