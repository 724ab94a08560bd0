#!/usr/bin/env python3
"""Large writes that wait for one paused holder delay another client's reads of another file.

The parked writes use up the server's memory budget for waiting requests, from which every large
READ also reserves. With --control there are too few writers to use it up.
"""

import time

import harness

MAX_SECONDS = 0.5
WRITER_SOURCE = (
    """
def start_writers(client_count):
    global clients
    data = bytes(8 << 20)
    clients = [rangefs.Client(%r) for _ in range(client_count)]
    for file in [client.open('ledger') for client in clients]:
        for _ in range(3):
            threading.Thread(target=file.write, args=(0, data), daemon=True).start()
"""
    % harness.SERVER_ADDRESS
)
READER_SOURCE = """
def measure_reads():
    durations = []
    end_time = time.monotonic() + 8
    while (start_time := time.monotonic()) < end_time:
        file.read(0, 1 << 20)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return len(durations), max(durations)
"""


def check_isolation(environment, is_control):
    environment.start_server()
    holder, reader = map(environment.start_client, ("holder", "reader"))
    holder.run_source("file = client.open('ledger', 'c+')")
    reader.run_source("file = client.open('other', 'c+', delegation=False)")
    reader.run_source("file.write(0, b'x' * (1 << 20))")
    reader.run_source(READER_SOURCE)
    holder.pause_process()
    writers = environment.start_agent()
    writers.run_source(WRITER_SOURCE)
    writers.run_source(f"start_writers({20 if is_control else 24})")
    time.sleep(2)
    read_count, max_seconds = reader.run_source("measure_reads()", timeout=100)
    return (
        max_seconds < MAX_SECONDS,
        f"each 1 MiB read of the other file takes less than {MAX_SECONDS} s",
        f"{read_count} reads in 8 s; the longest took {max_seconds:.3f} s",
    )


harness.run_scenario(check_isolation)
