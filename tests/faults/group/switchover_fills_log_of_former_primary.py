#!/usr/bin/env python3
"""A switchover in a pair during bulk writes stops all commits a few seconds after it has returned.

The former primary abandons its checkpoint and writes back its whole log again, while the successor
admits writes at the rate of its own disk. The standby's log fills, and locks wait for a checkpoint.
Both pools have the same bandwidth. With --control there is no switchover.
"""

import itertools
import os
import pathlib
import subprocess
import threading
import time

from group_harness import IS_CONTROL, run_scenario, wait_until

MIB = 1 << 20
POOL_MIB_PER_SECOND = 25
FILE_SIZE_MIB = 400
LOG_USED_BYTES = 300 * MIB  # Shortly before a checkpoint is committed.
MEASUREMENT_SECONDS = 22
MAX_OUTAGE_SECONDS = 3


def read_log_used_bytes(group):
    metrics = group.check_command("a", "admin", "metrics").stdout
    return float(metrics.split("\nrangefs_log_used_bytes ")[1].split()[0])


def check_outage(group):
    source_path = pathlib.Path(__file__).with_name("slow_pool_shim.c")
    library_path = group.directory / "slow_pool_shim.so"
    command = ["gcc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path]
    subprocess.run(command, check=True, timeout=60)
    group.log_size_mib = 512
    group.use_default_timing()
    group.write_config("ab")
    group.start_etcd()
    variables = [f"LD_PRELOAD={library_path}", f"POOL_MIB_PER_SECOND={POOL_MIB_PER_SECOND}"]
    group.start_members("ab", wrapper=["env", *variables])
    group.move_primary("a")
    group.connect_client().open("ledger", "x+").close()
    bulk_file = group.connect_client().open("bulk", "x+")
    grant_times = []

    def write_repeatedly():
        data = os.urandom(MIB)
        for index in itertools.cycle(range(FILE_SIZE_MIB)):
            bulk_file.write(index * MIB, data)

    def lock_repeatedly():
        while True:
            with group.connect_client(connect_timeout=60) as client:
                with client.open("ledger", "r+") as ledger:
                    ledger.lock(0, 1).release()
            grant_times.append(time.monotonic())
            time.sleep(0.1)

    for function in write_repeatedly, lock_repeatedly:
        threading.Thread(target=function, daemon=True).start()
    wait_until(lambda: read_log_used_bytes(group) >= LOG_USED_BYTES, "a backlog in the log")
    if not IS_CONTROL:
        group.run_command("a", "admin", "switchover")
    time.sleep(MEASUREMENT_SECONDS)
    times = [*grant_times, time.monotonic()]
    waits = sorted(round(later - earlier, 1) for earlier, later in zip(times, times[1:]))
    return (
        waits[-1] < MAX_OUTAGE_SECONDS,
        f"the locks of new clients wait for less than {MAX_OUTAGE_SECONDS} s",
        f"the longest waits were {waits[-3:]} s",
    )


run_scenario(check_outage)
