#!/usr/bin/env python3
"""After a planned restart under load, a live client with many uncommitted files loses its locks.

The client has written one unstable record to each of 3,000 files, and the restart loses none. It
asks about the files one after another, and each BEGIN_RESEND waits for a sync of the other clients'
writes to a device of 50 MB/s. At the end of the second grace period the client is fenced.
With --default-lease it needs 20,000 files, and the run takes three minutes.
With --control the other clients write nothing.
"""

import pathlib
import signal
import subprocess
import sys
import time

import harness

LEASE_SECONDS = 90 if "--default-lease" in sys.argv else 5
FILE_COUNT = 20000 if "--default-lease" in sys.argv else 3000
COPIER_SOURCE = f"""
clients = [rangefs.Client({harness.SERVER_ADDRESS!r}) for _ in range(4)]
files = [client.open(f'copy{{index}}', 'c+') for index, client in enumerate(clients)]

def write_repeatedly(file):
    data = b'c' * (64 << 20)
    end_time = time.monotonic() + {4 * LEASE_SECONDS}
    while time.monotonic() < end_time:
        file.write(0, data)

def start_writes():
    for file in files:
        threading.Thread(target=write_repeatedly, args=(file,), daemon=True).start()
"""


def check_retention(environment, is_control):
    shim_path = environment.get_path("shim.so")
    source_path = pathlib.Path(__file__).with_name("slow_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    holder, copiers = environment.start_client("holder"), environment.start_agent()
    copiers.run_source(COPIER_SOURCE)
    holder.run_source(f"files = [client.open(f'ledger{{i}}', 'c+') for i in range({FILE_COUNT})]")
    holder.run_source("lock = files[0].lock()")
    holder.run_source("for file in files: file.write(0, b'record', stable=False)")
    holder.pause_process()
    environment.stop_server(signal.SIGTERM)
    environment.start_server(
        "--lease-seconds", LEASE_SECONDS, environment={"LD_PRELOAD": shim_path}
    )
    if not is_control:
        copiers.run_source("start_writes()")
    time.sleep(1)
    holder.resume_process()
    reply = holder.try_command("lock.write_and_release(b'posted')", 4 * LEASE_SECONDS + 30)
    return (
        not reply["error"],
        "the holder's write under its lock succeeds",
        f"it gave {reply['error'] or 'success'} after {reply['seconds']:.1f} s",
    )


harness.run_scenario(check_retention)
