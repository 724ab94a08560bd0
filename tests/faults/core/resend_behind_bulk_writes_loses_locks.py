#!/usr/bin/env python3
"""Other clients' bulk writes make a resend outlast two grace periods, so a live client is revoked.

A client has a lock and 4,000 acknowledged unstable writes of 512 bytes when the server crashes.
After the restart, eight other clients keep writing large files of their own. Each WRITE of the
resend waits its turn in the write queue behind all of theirs, one after another. At the end of the
second grace period the client is fenced, and loses its lock and the remaining writes.
The device writes 50 MB/s. With --default-lease the run takes three minutes.
With --control the other clients write nothing.
"""

import pathlib
import subprocess
import sys
import time

import harness

LEASE_SECONDS = 90 if "--default-lease" in sys.argv else 5
RECORD_COUNT = 4000
RECORD_SIZE = 512
COPIER_SOURCE = f"""
clients = [rangefs.Client({harness.SERVER_ADDRESS!r}) for _ in range(8)]
files = [client.open(f'copy{{index}}', 'c+') for index, client in enumerate(clients)]
data = b'c' * (64 << 20)
is_stopped = False

def write_repeatedly(file):
    end_time = time.monotonic() + {4 * LEASE_SECONDS}
    while time.monotonic() < end_time and not is_stopped:
        file.write(0, data)

def start_writes():
    for file in files:
        threading.Thread(target=write_repeatedly, args=(file,), daemon=True).start()
"""
RECORD_SOURCE = f"""
def write_records():
    for index in range({RECORD_COUNT}):
        ledger.write(index * 4096, b'r' * {RECORD_SIZE}, stable=False)

def count_records():
    with client.open('ledger', 'r') as file:
        return file.read(0, {RECORD_COUNT} * 4096).count(b'r') // {RECORD_SIZE}
"""


def build_shim(environment, name):
    shim_path = environment.get_path(f"{name}.so")
    source_path = pathlib.Path(__file__).with_name(f"{name}.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    return {"LD_PRELOAD": shim_path}


def check_resend(environment, is_control):
    stall_path = pathlib.Path(environment.directory, "stall")
    stall_variables = {**build_shim(environment, "stall_write"), "STALL_PATH": str(stall_path)}
    restart_variables = build_shim(environment, "slow_write")
    environment.start_server("--lease-seconds", LEASE_SECONDS, environment=stall_variables)
    holder, auditor = map(environment.start_client, ("holder", "auditor"))
    copiers = environment.start_agent()
    copiers.run_source(COPIER_SOURCE)
    auditor.run_source(RECORD_SOURCE)
    holder.run_source(RECORD_SOURCE)
    holder.run_source("ledger = client.open('ledger', 'c+')")
    holder.run_source("lock = ledger.lock()")

    # The stall stands for a power loss before the writes are synced.
    stall_path.touch()
    holder.run_source("write_records()")
    holder.pause_process()
    environment.stop_server()
    environment.start_server("--lease-seconds", LEASE_SECONDS, environment=restart_variables)
    if not is_control:
        copiers.run_source("start_writes()")
    time.sleep(1)
    holder.resume_process()
    reply = holder.try_command("ledger.commit()", timeout=4 * LEASE_SECONDS + 30)
    copiers.run_source("is_stopped = True")
    record_count = auditor.run_source("count_records()", timeout=2 * LEASE_SECONDS + 30)
    return (
        not reply["error"] and record_count == RECORD_COUNT,
        f"the commit succeeds, and the file has {RECORD_COUNT} records",
        f"it gave {reply['error'] or 'success'} after {reply['seconds']:.1f} s,"
        f" and the file has {record_count} records",
    )


harness.run_scenario(check_resend)
