#!/usr/bin/env python3
"""Writes that wait for one paused holder stop the same mount's reads of all other files.

Seventy programs on one mount each write 1 MiB to a file that is delegated to a paused client. The
parked writes use up the client's 64 MiB for waiting requests, from which every large READ also
reserves, so another program's read of an unrelated file gets NFS4ERR_DELAY.
With --control there are too few writers to use it up.
"""

import time

import harness

MAX_SECONDS = 0.5
WRITER_SOURCE = """
def start_writers(directory, writer_count):
    data = mmap.mmap(-1, 1 << 20)
    descriptors = [os.open(f'{directory}/ledger{i}', os.O_WRONLY) for i in range(writer_count)]
    for descriptor in descriptors:
        threading.Thread(target=os.write, args=(descriptor, data), daemon=True).start()
"""
READER_SOURCE = """
def measure_reads(path):
    durations = []
    descriptor = os.open(path, os.O_RDONLY)
    data = mmap.mmap(-1, 1 << 20)
    end_time = time.monotonic() + 8
    while (start_time := time.monotonic()) < end_time and len(durations) < 64:
        assert os.preadv(descriptor, [data], len(durations) << 20) == len(data)
        durations.append(time.monotonic() - start_time)
    return len(durations), max(durations)
"""


def check_isolation(environment, is_control):
    writer_count = 50 if is_control else 70
    environment.start_server()
    holder = environment.start_client("holder")
    holder.run_source("with client.open('other', 'c+') as file: file.write(0, b'x' * (64 << 20))")
    holder.run_source(f"files = [client.open(f'ledger{{i}}', 'c+') for i in range({writer_count})]")
    mountpoint, _ = environment.start_mount("mount")
    writers, reader = environment.start_agent(), environment.start_agent()
    writers.run_source(WRITER_SOURCE)
    reader.run_source(READER_SOURCE)
    holder.pause_process()
    writers.run_source(f"start_writers({mountpoint!r}, {writer_count})", timeout=100)
    time.sleep(2)
    status, result = reader.try_source(f"measure_reads('{mountpoint}/other')", timeout=30)
    holder.resume_process()
    expected = f"each 1 MiB read of the other file takes less than {MAX_SECONDS} s"
    if status == "timeout":
        return False, expected, "a read did not return within 20 s"
    if status != "ok":
        raise harness.HarnessError(f"the reader failed: {status}: {result}")
    read_count, max_seconds = result
    actual = f"{read_count} reads; the longest took {max_seconds:.3f} s"
    return max_seconds < MAX_SECONDS, expected, actual


harness.run_scenario(check_isolation)
