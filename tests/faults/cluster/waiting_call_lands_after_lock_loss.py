#!/usr/bin/env python3
"""A call that began under a valid lock destroys the next holder's data.

A lock on /east/index guards /west/ledger. The holder's host is cut off, and the holder at once
starts one call, well before its lease deadline. After the lease, another client takes the lock and
writes the ledger. The network then returns, to group east first, and the call takes effect.
With --one-group both files are in group east.

The call is an open with truncation, or with --rename or --remove that call. It uses the library,
or with --mount the mount. With --control it is a truncation through a file that is already open.
The lease is 5 s, or with --default-lease 90 s.
"""

import sys
import time

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario

IS_ONE_GROUP = "--one-group" in sys.argv


def check_waiting_call(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "east" if IS_ONE_GROUP else "west")
    client = cluster.connect_client()
    for path in ("/east/index", "/west/ledger", "/west/ledger.new"):
        with client.open(path, "x+", permissions=0o666) as new_file:
            new_file.write(0, b"old holder")
    gid = cluster.allocate_gid()
    if "--mount" in sys.argv:
        mount_point, _ = cluster.start_mount("mount", gid=gid)
        program = cluster.start_agent("program")
        program.run_source(f"os.chdir('{mount_point}'); index = os.open('east/index', os.O_RDWR)")
        program.run_source("fcntl.lockf(index, fcntl.LOCK_EX)")
        if IS_CONTROL:
            program.run_source("ledger = os.open('west/ledger', os.O_RDWR)")
        sources = {
            "--control": "os.ftruncate(ledger, 0)",
            "--rename": "os.rename('west/ledger.new', 'west/ledger')",
            "--remove": "os.unlink('west/ledger')",
            sys.argv[0]: "ledger = os.open('west/ledger', os.O_WRONLY | os.O_TRUNC)",
        }
    else:
        program = cluster.start_agent("program", gid)
        program.run_source("client = rangefs.Client(addresses); index = client.open('/east/index')")
        program.run_source("lock = index.lock(); client.get_attributes('/west/ledger')")
        if IS_CONTROL:
            program.run_source("ledger = client.open('/west/ledger')")
        print(
            "lease_remaining before the call:",
            program.run_source("round(index.lease_remaining, 1)"),
        )
        sources = {
            "--control": "ledger.set_size(0)",
            "--rename": "client.rename('/west/ledger.new', '/west/ledger')",
            "--remove": "client.remove('/west/ledger')",
            sys.argv[0]: "ledger = client.open('/west/ledger', 'w+')",
        }

    drop_packets(
        f"meta skgid {gid} ip daddr {cluster.groups['west'].subnet}", table_name="west", priority=-1
    )
    drop_packets(f"meta skgid {gid} tcp dport 2049")
    call = program.start_source(
        next(source for flag, source in sources.items() if flag in sys.argv)
    )
    with client.open("/east/index").lock(timeout=100):
        with client.open("/west/ledger") as ledger:
            ledger.write(0, b"new holder")
        restore_packets("faults")
        time.sleep(0 if IS_ONE_GROUP else 4)
        restore_packets("west")
        print("result of the old holder's call:", call.wait_for_result(20))
        time.sleep(1)
        try:
            actual = client.open("/west/ledger").read(0, 64)
        except FileNotFoundError as error:
            actual = error
    return actual == b"new holder", b"new holder", repr(actual)


run_scenario(
    check_waiting_call,
    ["main", "east", "west"],
    [] if "--default-lease" in sys.argv else ["--lease-seconds=5"],
)
