#!/usr/bin/env python3
"""A read must not return a write that is on the primary alone, which a failover undoes.

The primary is cut off from the standbys, a client begins a write, and another reads the record.
The writer is then killed. With --lock, both hold a lock, and the writer uses `write_and_release`.
--from-release runs 0.5.0's servers. --control lets the write commit before the partition.
"""

import subprocess
import sys
import time

from group_harness import (
    IS_CONTROL,
    PREVIOUS_PROGRAM,
    PROGRAM,
    call_with_timeout,
    get_address,
    run_scenario,
    wait_until,
)

WRITER_PROGRAM = """
import rangefs, sys
is_locked, *addresses = sys.argv[1:]
ledger = rangefs.Client(addresses).open("ledger")
lock = ledger.lock(0, 3) if is_locked == "True" else None
print("ready", flush=True)
sys.stdin.readline()
lock.write_and_release(b"new") if lock else ledger.write(0, b"new")
sys.stdin.readline()
"""


def run_test(group):
    is_locked = "--lock" in sys.argv
    group.group_settings = ["primary_lease_milliseconds = 1000"]
    group.serve_options = ["--lease-seconds=5"]
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", PREVIOUS_PROGRAM if "--from-release" in sys.argv else PROGRAM)
    group.move_primary("a")
    ledger = group.connect_client().open("ledger", "c+")
    ledger.write(0, b"old")

    def read_record():
        if not is_locked:
            return ledger.read(0, 3)
        lock, data = ledger.lock_and_read(0, 3)
        lock.release()
        return data

    read_record()
    command = [sys.executable, "-c", WRITER_PROGRAM, str(is_locked), *map(get_address, "abc")]
    group.start_process("writer", command, stdin=subprocess.PIPE)
    wait_until(lambda: "ready" in group.read_log("writer"), "the writer")
    if is_locked:
        ledger.test_lock(0, 3)
    time.sleep(0.5)
    if not IS_CONTROL:
        group.partition_network("a", "bc")
    group.processes["writer"].stdin.write(b"\n")
    group.processes["writer"].stdin.flush()
    time.sleep(0.1)
    group.kill_processes(["writer"])
    first_data = call_with_timeout(read_record, 30)
    group.kill_processes("a")
    group.wait_for_primary("bc")
    second_data = call_with_timeout(read_record, 30)
    return first_data == second_data, "two equal reads", f"{first_data}, then {second_data}"


run_scenario(run_test)
