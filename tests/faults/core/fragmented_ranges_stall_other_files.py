#!/usr/bin/env python3
"""Readers of a file in which one user holds scattered locks stop the locks of other files.

A clerk holds 120 record locks. Each of 3,000 desktops then locks other records shared, twice a
second, and asks for shared ranges, which have 121 extents. For each request the server walks all
extents of all other readers under the file's mutex, on which its event loops then block.
With --control the desktops ask for no delegation, and take every lock at the server.
"""

import time

import harness

MAX_SECONDS = 1
AGENT_COUNT = 4
CLIENT_COUNT = 3000
READER_SOURCE = """
import random
lock_count = 0

def read_records(files):
    global lock_count
    for _ in range(200):
        start_time = time.monotonic()
        for file in files:
            with file.lock((10 * random.randrange(120) + 1) * 4096, 4096, shared=True):
                lock_count += 1
        time.sleep(max(0, start_time + 0.5 - time.monotonic()))

def start_readers():
    for index in range(0, len(files), 5):
        threading.Thread(target=read_records, args=(files[index : index + 5],), daemon=True).start()
"""
BYSTANDER_SOURCE = """
def measure_locks():
    durations = []
    end_time = time.monotonic() + 20
    while (start_time := time.monotonic()) < end_time:
        file.lock(0, 4096).release()
        durations.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return len(durations), max(durations)
"""


def check_isolation(environment, is_control):
    environment.start_server()
    clerk, bystander = map(environment.start_client, ("clerk", "bystander"))
    clerk.run_source("file = client.open('ledger', 'c+', delegation=False)")
    clerk.run_source("locks = [file.lock(10 * index * 4096, 4096) for index in range(1, 121)]")
    bystander.run_source("file = client.open('other', 'c+', delegation=False)")
    bystander.run_source(BYSTANDER_SOURCE)
    agents = [environment.start_agent() for _ in range(AGENT_COUNT)]
    for agent in agents:
        agent.run_source(READER_SOURCE)
        agent.run_source(
            f"clients = [rangefs.Client({harness.SERVER_ADDRESS!r}, delegations={not is_control})"
            f" for _ in range({CLIENT_COUNT // AGENT_COUNT})]",
            timeout=100,
        )
        agent.run_source("files = [client.open('ledger', 'r') for client in clients]", timeout=100)
    for agent in agents:
        agent.run_source("start_readers()")
    start_time = time.monotonic()
    bystander_count, max_seconds = bystander.run_source("measure_locks()", timeout=200)
    rate = sum(agent.run_source("lock_count") for agent in agents) / (time.monotonic() - start_time)
    return (
        max_seconds < MAX_SECONDS,
        f"each lock and unlock of the other file takes less than {MAX_SECONDS} s",
        f"{bystander_count} pairs in 20 s; the longest took {max_seconds:.3f} s;"
        f" the readers took {rate:.0f} of {2 * CLIENT_COUNT} locks a second",
    )


harness.run_scenario(check_isolation)
