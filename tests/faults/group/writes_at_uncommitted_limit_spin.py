#!/usr/bin/env python3
"""Writes that wait at the limit of the uncommitted log are retried every 0.5 ms.

The only standby's disk stalls. One client's unstable writes reach the limit, and 200 other clients
then wait with one write each. The primary admits none of them, but uses about one core.

--control   the first client's writes are stable, so they do not reach the limit
"""

import os
import pathlib
import threading
import time

from group_harness import IS_CONTROL, run_scenario

SAMPLE_SECONDS = 3


def read_cpu_seconds(process):
    fields = pathlib.Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_test(group):
    group.log_size_mib = 512
    group.enable_disk_faults()
    group.start_group("ab")
    bulk_file, *files = (group.connect_client().open(f"{index}", "c+") for index in range(201))
    group.set_disk_fault("b", "stall")

    def write_bulk_data():
        for index in range(64):
            bulk_file.write(index << 20, bytes(1 << 20), stable=IS_CONTROL)

    threading.Thread(target=write_bulk_data, daemon=True).start()
    time.sleep(2)
    for file in files:
        threading.Thread(target=file.write, args=(0, b"record"), daemon=True).start()
    time.sleep(1)
    start_seconds = read_cpu_seconds(group.processes["a"])
    time.sleep(SAMPLE_SECONDS)
    core_count = (read_cpu_seconds(group.processes["a"]) - start_seconds) / SAMPLE_SECONDS
    group.set_disk_fault("b", None)
    return core_count < 0.25, "the primary uses under 0.25 cores", f"core_count={core_count:.2f}"


run_scenario(run_test)
