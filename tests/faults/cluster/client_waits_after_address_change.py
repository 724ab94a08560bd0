#!/usr/bin/env python3
"""A library client that holds nothing waits for its own lease after its address has changed.

The client is suspended, and resumes at another address. Its request to end the idle session at the
root group is lost, and it returns with a new verifier. With --control it keeps its address.
"""

import signal
import subprocess
import time

from cluster_harness import IS_CONTROL, drop_packets, run_scenario, wait_until

TIMEOUT_SECONDS = 40
IDLE_TIMEOUT_SECONDS = 1


def list_local_addresses(cluster, program):
    """Those of the connections of `program` to the root group."""
    command = ["ss", "-Htnp", "state", "established", "dst", cluster.root.subnet]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {line.split()[2] for line in lines if f"pid={program.process.pid}," in line}


def check_reconnection(cluster):
    cluster.add_volume("/east", "east")
    gid = cluster.allocate_gid()
    program = cluster.start_agent("program", gid)
    program.run_source("client = rangefs.Client(addresses); client.open('/east/ledger', 'x+')")
    program.run_source("client.get_attributes('/')")
    program.process.send_signal(signal.SIGSTOP)
    old_addresses = list_local_addresses(cluster, program)
    drop_packets(*(f"meta skgid {gid} tcp sport {old.split(':')[1]}" for old in old_addresses))
    if not IS_CONTROL:
        route = f"local {cluster.root.subnet} dev lo src 127.0.0.2 table local"
        subprocess.run(["ip", "route", "add", *route.split()], check=True)
    time.sleep(IDLE_TIMEOUT_SECONDS)
    program.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not old_addresses & list_local_addresses(cluster, program))
    actual = program.try_source("client.open('/ledger', 'x+').get_size()", TIMEOUT_SECONDS)
    return actual == "0", f"size 0 within {TIMEOUT_SECONDS} s", actual


run_scenario(check_reconnection, ["main", "east"])
