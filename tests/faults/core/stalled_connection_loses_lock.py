#!/usr/bin/env python3
"""A busy client loses its lock when its TCP connection stalls for the third time.

A firewall drops the packets of the holder's current connection only, as after the loss of a NAT
entry. New connections work at all times. Between the stalls, the holder writes normally for longer
than a lease. With --control there is only the last stall.
"""

import re
import subprocess
import time

import harness

LEASE_SECONDS = 8
WRITER_SOURCE = """
write_times, errors = [], []
def write_records():
    try:
        while True:
            file.write(0, b'x' * 100)
            write_times.append(time.monotonic())
            time.sleep(0.05)
    except OSError as error:
        errors.append(type(error).__name__)
threading.Thread(target=write_records, daemon=True).start()
"""


def run_nft(command):
    subprocess.run(["nft", command], check=True, timeout=10)


def stall_connection(agent):
    sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    port = re.search(rf":(\d+)\s+\S+:{harness.SERVER_PORT}\s.*pid={agent.process.pid},", sockets)[1]
    for field in ("sport", "dport"):
        run_nft(f"add rule inet faults input tcp {field} {port} drop")


def check_retention(environment, is_control):
    run_nft("add table inet faults")
    run_nft("add chain inet faults input { type filter hook input priority 0; }")
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.run_source(WRITER_SOURCE)
    competitor = environment.start_client("competitor")
    competitor.run_source("file = client.open('ledger')")
    competitor.send_source("lock = file.lock(0, 4096, timeout=200)")
    time.sleep(1)

    durations = []
    for index in range(1 if is_control else 4):
        if index > 0:
            time.sleep(LEASE_SECONDS + 1)
        stall_connection(holder)
        start_time = time.monotonic()
        has_result = f"bool(errors) or write_times[-1] > {start_time + 0.5}"
        harness.wait_until(lambda: holder.run_source(has_result), 60, "the holder's next write")
        durations.append(round(time.monotonic() - start_time, 1))
        errors = holder.run_source("errors")
        if errors:
            break
    grant = competitor.receive_reply(0.5)
    is_granted = grant is not None and grant["error"] is None
    return (
        not errors and not is_granted,
        (
            f"the holder reconnects within its lease of {LEASE_SECONDS} s each time, and keeps its"
            " lock"
        ),
        (
            f"seconds until it reconnected: {durations}; errors: {errors}; "
            f"the competitor has the lock: {is_granted}"
        ),
    )


harness.run_scenario(check_retention)
