#!/usr/bin/env python3
"""A client whose reclaim waits for the server's own stalled disk is revoked.

The client reconnects at once after the restart. Its reclaim needs a sync, because it has an
uncommitted write. With --control the same stall begins after the reclaim.
"""

import os
import pathlib
import subprocess
import time

import harness

LEASE_SECONDS = 5


def check_retention(environment, is_control):
    library_path = os.path.join(environment.directory, "stall_sync.so")
    source_path = pathlib.Path(__file__).with_name("stall_sync.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    variables = {"LD_PRELOAD": library_path, "STALL_PATH": str(stall_path)}

    environment.start_server("--lease-seconds", LEASE_SECONDS)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.run_source("file.write(0, b'first', stable=False)")
    holder.pause_process()  # Only so that the stall precedes the reclaim.
    environment.stop_server()
    environment.start_server("--lease-seconds", LEASE_SECONDS, environment=variables)
    if is_control:
        holder.resume_process()
        holder.run_source("file.commit()")
    stall_path.touch()
    holder.resume_process()
    holder.send_source("file.write(0, b'later')")
    time.sleep(2 * LEASE_SECONDS + 2)
    stall_path.unlink()
    write = holder.receive_reply(60)
    if write is None:
        return False, "the write completes after the stall", "no result after 60 s"
    return (
        write["error"] is None,
        "the holder, which returned at once and only waited for the server, keeps its lock",
        f"the holder's write: {write['error'] or 'succeeded'}",
    )


harness.run_scenario(check_retention)
