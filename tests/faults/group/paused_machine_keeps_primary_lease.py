#!/usr/bin/env python3
"""A primary whose CLOCK_BOOTTIME stops during a pause answers after another has taken over.

Its wall clock advances, so the assumption of docs/guarantees.md holds. A client on its Unix socket
holds a record's lock. During the pause, the new primary revokes that client, and another one locks
and writes the record. The revoked client's read under its lock then succeeds, with the old bytes.

The former primary is cut off from its group when it resumes, unless --connected is given.
With --control its clock keeps running.
"""

import pathlib
import signal
import struct
import subprocess
import sys
import time

import common
import rangefs
from group_harness import IS_CONTROL, run_scenario, wait_until


def run_test(group):
    library_path, offset_path = group.directory / "clock.so", group.directory / "clock-offset"
    source_path = pathlib.Path(__file__).with_name("boot_clock_offset.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    offset_path.write_bytes(bytes(8))
    address = f"unix:{group.directory}/a.sock"
    group.write_config("abc")
    group.start_etcd()
    group.serve_options = ["--lease-seconds=5"]
    group.start_members("bc")
    group.serve_options.append(f"--listen={address}")
    wrapper = ["env", f"LD_PRELOAD={library_path}", f"BOOT_CLOCK_OFFSET_FILE={offset_path}"]
    group.start_members("a", wrapper=wrapper)
    group.move_primary("a")
    local_file = rangefs.Client(address, delegations=False).open("ledger", "x+")
    local_file.write(0, b"old")
    group.held_lock = local_file.lock(0, 3)

    group.send_signal("a", signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    if "--connected" not in sys.argv:
        group.partition_network("a", ["b", "c", "etcd"])
    wait_until(lambda: group.find_primary(candidates="bc"), "the takeover")
    file = group.connect_client("bc").open("ledger")
    with file.lock(0, 3):
        file.write(0, b"new")
        call = common.BackgroundCall(lambda: local_file.read(0, 3))
        time.sleep(0.2)
        if not IS_CONTROL:
            with open(offset_path, "r+b") as offset_file:
                offset_file.write(struct.pack("q", time.monotonic_ns() - pause_time - 50_000_000))
        group.send_signal("a", signal.SIGCONT)
        result = call.wait_for_result(3)
    return (
        result != b"old",
        "the revoked client's read fails or waits",
        f"it gives {result}",
    )


run_scenario(run_test)
