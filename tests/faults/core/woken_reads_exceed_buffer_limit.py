#!/usr/bin/env python3
"""Reads that have waited for a reclaim fill the server's memory far beyond its limits.

Sixty clients read a file whose delegation's holder is late after a restart. A parked READ reserves
nothing for its reply. At the reclaim all of them run in one batch, and their replies are charged
to `max_buffered_mib` only later.
With --control the holder reclaims before the reads begin.
"""

import pathlib
import re
import time

import harness

MAX_BUFFERED_MIB = 512
MAX_WAITING_MIB = 512
READER_SOURCE = f"""
clients = [rangefs.Client({harness.SERVER_ADDRESS!r}, cache_size=0) for _ in range(60)]
files = [client.open('ledger', 'r', delegation=False) for client in clients]
sizes = []

def read_file(file):
    sizes.append(len(file.read(0, 8 << 20)))

def start_reads():
    for file in 4 * files:
        threading.Thread(target=read_file, args=(file,), daemon=True).start()
"""


def get_peak_mib(process):
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def check_memory(environment, is_control):
    environment.start_server()
    holder = environment.start_client("holder")
    holder.run_source("ledger = client.open('ledger', 'c+')")
    holder.run_source("ledger.write(0, b'x' * (8 << 20))")
    readers = environment.start_agent()
    readers.run_source(READER_SOURCE)
    holder.pause_process()
    environment.stop_server()
    environment.start_server()
    if is_control:
        holder.resume_process()
    time.sleep(2)
    initial_mib = get_peak_mib(environment.server)
    readers.run_source("start_reads()", timeout=60)
    time.sleep(2.5)
    holder.resume_process()
    harness.wait_until(lambda: readers.run_source("len(sizes) == 4 * len(files)"), timeout=100)
    growth_mib = get_peak_mib(environment.server) - initial_mib
    limit_mib = MAX_BUFFERED_MIB + MAX_WAITING_MIB
    return (
        growth_mib <= limit_mib,
        f"the server grows by at most {limit_mib} MiB, its limits for buffers and waiting requests",
        f"it grew by {growth_mib} MiB",
    )


harness.run_scenario(check_memory)
