#!/usr/bin/env python3
"""After the loss of etcd's data, a path in one volume reaches another volume's file.

The volumes are added again in another order than the first time. With --control the order is the
same. With --keep-members the members keep running while etcd is replaced, and the client starts
only after both add-volume commands have succeeded.
"""

import shutil
import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario

KEEPS_MEMBERS = "--keep-members" in sys.argv


def read_from_group(cluster, name):
    import rangefs

    with rangefs.Client(cluster.groups[name].get_addresses().split(",")) as client:
        with client.open(f"/{name}/ledger", "r") as ledger:
            return ledger.read(0, 64)


def check_recovery(cluster):
    for name in ("west", "east"):
        cluster.add_volume(f"/{name}", name)
    with cluster.connect_client() as client:
        for name in ("west", "east"):
            with client.open(f"/{name}/ledger", "x+") as ledger:
                ledger.write(0, f"{name} version 1".encode())

    if not KEEPS_MEMBERS:
        for group in cluster.groups.values():
            group.stop_members(signal.SIGTERM)
    cluster.stop_etcd()
    shutil.rmtree(cluster.directory / "etcd")
    if KEEPS_MEMBERS:
        cluster.start_etcd()
        time.sleep(5)
        for group in cluster.groups.values():
            group.wait_for_primary()
    else:
        cluster.start_cluster()

    program = cluster.start_agent("program")
    open_source = "client = rangefs.Client(addresses); client.open('/west/ledger').close()"
    if not KEEPS_MEMBERS:
        first_open = program.start_source(open_source)
    for name in ("west", "east") if IS_CONTROL else ("east", "west"):
        print(cluster.add_volume(f"/{name}", name))
    if KEEPS_MEMBERS:
        first_open = program.start_source(open_source)
    print("first open:", first_open.wait_for_result(20))
    print("cluster status exit code:", cluster.run_cluster_command("status").returncode)

    time.sleep(3)
    program.run_source("ledger = client.open('/west/ledger'); lock = ledger.lock(0, 64)")
    record = program.run_source("ledger.read(0, 64)")
    program.run_source("lock.write_and_release(b'west version 2'); client.close()")
    expected = {
        "read of /west/ledger": repr(b"west version 1"),
        "west": b"west version 2",
        "east": b"east version 1",
    }
    actual = {
        "read of /west/ledger": record,
        **{name: read_from_group(cluster, name) for name in ("west", "east")},
    }
    return actual == expected, expected, actual


run_scenario(check_recovery, ["main", "east", "west"])
