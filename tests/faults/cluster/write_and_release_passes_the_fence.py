#!/usr/bin/env python3
"""The write of write_and_release lands after its guarding lock has passed on.

A clerk holds /east/index shared and one record of /west/ledger exclusively. A batch job takes
/east/index exclusively, and then needs no record locks. The network delays the clerk's
write_and_release. An administrator revokes the clerk in group east, the job gets the index and
writes the record, and the delayed write arrives. With --control the clerk calls write, then
release.
"""

import json
import time

from cluster_harness import IS_CONTROL, BackgroundCall, drop_packets, restore_packets, run_scenario


def check_delayed_write(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    job = cluster.connect_client()
    index = job.open("/east/index", "x+", delegation=False)
    ledger = job.open("/west/ledger", "x+", delegation=False)
    ledger.write(0, b"first")
    gid = cluster.allocate_gid()
    clerk = cluster.start_agent("clerk", gid)
    clerk.run_source("client = rangefs.Client(addresses, name='clerk')")
    clerk.run_source("index = client.open('/east/index'); index_lock = index.lock(shared=True)")
    clerk.run_source("ledger = client.open('/west/ledger'); record_lock = ledger.lock(0, 4096)")
    primary = cluster.groups["east"].wait_for_primary()
    clients = json.loads(primary.run_admin("--json", "clients").stdout)["clients"]
    client_id = next(row["client_id"] for row in clients if row["client_owner"].startswith("clerk"))

    def update_record():
        with index.lock():
            previous = ledger.read(0, 5)
            ledger.write(0, b"batch")
        return previous

    drop_packets(f"meta skgid {gid} ip daddr {cluster.groups['west'].subnet}")
    call = clerk.start_source(
        "ledger.write(0, b'clerk'); record_lock.release()"
        if IS_CONTROL
        else "record_lock.write_and_release(b'clerk')"
    )
    time.sleep(0.3)
    primary.run_admin("revoke", client_id).check_returncode()
    update = BackgroundCall(update_record)
    update.wait_for_result(4)
    print("the job finished while the clerk's write was delayed:", update.is_finished())
    restore_packets()
    if not isinstance(update.wait_for_result(100), bytes):
        raise RuntimeError(f"the job's update gave {update.result!r}")
    print("the job read:", update.result)
    print("the clerk's call:", call.wait_for_result(20))
    time.sleep(8)  # TCP retransmits with exponential backoff.
    actual = ledger.read(0, 5)
    return actual == b"batch", b"batch", actual


run_scenario(check_delayed_write, ["main", "east", "west"])
