#!/usr/bin/env python3
"""In a cluster, LEASE_RESTORED tells a program to continue while another client has its lock.

A C program has a lock in group east, and an open file in the root group. Its network fails for a
lease, and another client takes the lock. The root group becomes reachable first.

--control   group east becomes reachable first
"""

import os
import subprocess

from cluster_harness import (
    BUILD_DIRECTORY,
    IS_CONTROL,
    drop_packets,
    restore_packets,
    run_scenario,
    wait_until,
)
from common import poll_until, read_file

LEASE_SECONDS = 4


def compile_program(cluster):
    path = cluster.get_path("print_lease_events")
    source_path = os.path.join(os.path.dirname(__file__), "print_lease_events.c")
    command = ["gcc", "-Iinclude", source_path, f"-L{BUILD_DIRECTORY}", "-lrangefs", "-o", path]
    subprocess.run([*command, f"-Wl,-rpath,{BUILD_DIRECTORY}"], check=True, timeout=60)
    return path


def check_event_order(cluster):
    def read_events():
        return read_file(cluster.get_path("program.log")).decode().split()

    cluster.add_volume("/east", "east")
    gid = cluster.allocate_gid()
    command = [compile_program(cluster), cluster.root.get_addresses()]
    cluster.start_process("program", command, stdin=subprocess.PIPE, group=gid)
    wait_until(lambda: "locked" in read_events())
    for name, group in cluster.groups.items():
        drop_packets(f"meta skgid {gid} ip daddr {group.subnet}", table_name=name)
    with cluster.connect_client() as client, client.open("east/ledger") as ledger:
        ledger.lock(0, 4096, timeout=3 * LEASE_SECONDS)
        restore_packets("east" if IS_CONTROL else "main")
        poll_until(lambda: "restored" in read_events(), 4 * LEASE_SECONDS)
        events = read_events()
    is_correct = "restored" not in events or "lost" in events[: events.index("restored")]
    return is_correct, 'no "restored" before "lost"', events


run_scenario(check_event_order, ["main", "east"], [f"--lease-seconds={LEASE_SECONDS}"])
