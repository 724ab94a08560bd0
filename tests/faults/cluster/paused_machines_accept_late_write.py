#!/usr/bin/env python3
"""After a pause that stops a group's CLOCK_BOOTTIME, it applies writes past their deadline.

The machines of west are paused for 20 s, and only their wall clocks advance. A program later locks
a record in the group main, and sends a write to west, which the network delays. The program stops,
its lease expires, and the next holder writes. The delayed write then lands: the library still
converts deadlines with its sample of west's clock from before the pause.

With --control the clocks keep running.
"""

import pathlib
import signal
import struct
import subprocess
import time

import common
from cluster_harness import IS_CONTROL, Cluster, drop_packets, restore_packets

PAUSE_SECONDS = 20
RETRANSMISSION_SECONDS = 8


def start_cluster(cluster):
    """Returns the path of the offset of west's clocks."""
    library_path, offset_path = cluster.directory / "clock.so", cluster.directory / "clock-offset"
    source_path = pathlib.Path(__file__).parents[1] / "group/boot_clock_offset.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    offset_path.write_bytes(bytes(8))
    wrapper = ["env", f"LD_PRELOAD={library_path}", f"BOOT_CLOCK_OFFSET_FILE={offset_path}"]

    def start_process(log_name, command, **options):
        prefix = wrapper if log_name.startswith("west") else []
        return cluster.spawn_process([*prefix, *command], log_name, **options)

    cluster.start_process = start_process
    cluster.start_cluster()
    return offset_path


def pause_machines(group, offset_path):
    for member in group.members:
        member.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS + 0.05)
    if not IS_CONTROL:
        with open(offset_path, "r+b") as offset_file:
            offset_file.write(struct.pack("q", PAUSE_SECONDS * 10**9))
    for member in group.members:
        member.process.send_signal(signal.SIGCONT)
    group.wait_for_primary()


def check_delayed_write(cluster):
    offset_path = start_cluster(cluster)
    cluster.add_volume("/locks", "main")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client(delegations=False)
    ledger, lock_file = client.open("/west/ledger", "x+"), client.open("/locks/ledger", "x+")
    program_gid = cluster.allocate_gid()
    program = cluster.start_agent("program", program_gid)
    program.run_source("client = rangefs.Client(addresses, delegations=False)")
    program.run_source("ledger = client.open('/west/ledger')")
    program.run_source("lock_file = client.open('/locks/ledger')")
    program.run_source("with lock_file.lock(): ledger.write(0, b'...')")

    pause_machines(cluster.groups["west"], offset_path)
    program.run_source("ledger.write(0, b'...'); lock = lock_file.lock(); ledger.write(0, b'...')")
    drop_packets(f"meta skgid {program_gid} ip daddr {cluster.groups['west'].subnet}")
    program.run_source("threading.Thread(target=ledger.write, args=(0, b'old')).start()")
    time.sleep(0.1)
    program.pause_process()
    with lock_file.lock(timeout=30):
        ledger.write(0, b"new")
        restore_packets()
        time.sleep(RETRANSMISSION_SECONDS)
        data = ledger.read(0, 3)
    return data == b"new", "the next holder reads its own write, b'new'", f"it reads {data}"


cluster = Cluster(["main", "west"], ["--lease-seconds=5", "--no-root-squash"])
common.report_scenario(lambda: check_delayed_write(cluster), cluster)
