#!/usr/bin/env python3
"""Bulk writes that wait for a slow disk stop another client's reads of cached data.

Eighty clients each write 8 MiB at a time to a file of their own. The queued writes use up the
server's 512 MiB for waiting requests, from which every large READ also reserves. A further client's
read of a file in the page cache gets NFS4ERR_DELAY until it wins a race with the writers' retries.
With --control there are too few writers to use it up, and the disk is as busy.
"""

import pathlib
import subprocess
import time

import harness

MAX_SECONDS = 1
WRITER_SOURCE = f"""
def write_repeatedly(file, data):
    for _ in range(20):
        file.write(0, data)

def start_writers(client_count):
    global clients
    data = b'x' * (8 << 20)
    clients = [rangefs.Client({harness.SERVER_ADDRESS!r}) for _ in range(client_count)]
    for file in [client.open(f'copy{{index}}', 'c+') for index, client in enumerate(clients)]:
        threading.Thread(target=write_repeatedly, args=(file, data), daemon=True).start()
"""
READER_SOURCE = """
def measure_reads():
    durations = []
    end_time = time.monotonic() + 15
    while (start_time := time.monotonic()) < end_time:
        file.read(0, 1 << 20)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return len(durations), max(durations)
"""


def check_reads(environment, is_control):
    shim_path = environment.get_path("shim.so")
    source_path = pathlib.Path(__file__).with_name("slow_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    environment.start_server(environment={"LD_PRELOAD": shim_path})
    reader = environment.start_client("reader")
    reader.run_source("file = client.open('other', 'c+', delegation=False)")
    reader.run_source("file.write(0, b'x' * (1 << 20))")
    reader.run_source(READER_SOURCE)
    writers = environment.start_agent()
    writers.run_source(WRITER_SOURCE)
    writers.run_source(f"start_writers({56 if is_control else 80})", timeout=60)
    time.sleep(5)
    expected = f"each 1 MiB read of the other file takes less than {MAX_SECONDS} s"
    status, result = reader.try_source("measure_reads()", timeout=40)
    if status == "timeout":
        return False, expected, "a read did not return within 25 s"
    if status != "ok":
        raise harness.HarnessError(f"the reader failed: {status}: {result}")
    read_count, max_seconds = result
    actual = f"{read_count} reads in 15 s; the longest took {max_seconds:.3f} s"
    return max_seconds < MAX_SECONDS, expected, actual


harness.run_scenario(check_reads)
