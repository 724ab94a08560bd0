#!/usr/bin/env python3
"""A write never returns if a mount with pages of the file is revoked within its 1 s wait.

A program has a page of /east/ledger mapped. Its mount is paused for 0.4 s. In that time a library
program writes a locked record, and an administrator revokes the mount. With --expire the mount has
instead been killed a lease (3 s) earlier, and a third client requests its lock. With --control the
mount is not revoked.
"""

import json
import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 100 if "--long" in sys.argv else 20
IS_EXPIRED = "--expire" in sys.argv


def check_write(cluster):
    cluster.add_volume("/east", "east")
    writer = cluster.start_agent("writer")
    writer.run_source(
        "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'x+')"
    )
    writer.run_source("ledger.write(0, bytes(8192))")
    mount_point, mount_process = cluster.start_mount("mount", "-o", "shared_mappings")
    viewer = cluster.start_agent("viewer")
    viewer.run_source(f"ledger = os.open('{mount_point}/east/ledger', os.O_RDONLY)")
    if IS_EXPIRED:
        viewer.run_source(f"index = os.open('{mount_point}/east/index', os.O_RDWR | os.O_CREAT)")
        viewer.run_source("fcntl.lockf(index, fcntl.LOCK_EX)")
    viewer.run_source("mapping = mmap.mmap(ledger, 8192, prot=mmap.PROT_READ); mapping[0]")
    writer.run_source("lock = ledger.lock(0, 4096)")
    primary = cluster.groups["east"].wait_for_primary()
    clients = json.loads(primary.run_admin("--json", "clients").stdout)["clients"]
    client_id = next(
        row["client_id"] for row in clients if f" pid {mount_process.pid} " in row["client_owner"]
    )
    other = cluster.connect_client()

    mount_process.send_signal(signal.SIGKILL if IS_EXPIRED else signal.SIGSTOP)
    time.sleep(4 if IS_EXPIRED else 0.1)
    call = writer.start_source("ledger.write(0, b'record') or lock.release() or 'written'")
    time.sleep(0.2)
    if not IS_CONTROL:
        if IS_EXPIRED:
            other.open("/east/index").lock(timeout=10)
        else:
            primary.run_admin("revoke", client_id).check_returncode()
    mount_process.send_signal(signal.SIGCONT)

    actual = call.wait_for_result(TIMEOUT_SECONDS)
    print("the record is still locked:", other.open("/east/ledger").test_lock(0, 4096) is not None)
    print("admin health: exit code", primary.run_admin("health").returncode)
    return (
        actual == "'written'",
        f"'written' after at most about 1 s (timeout: {TIMEOUT_SECONDS} s)",
        actual,
    )


run_scenario(check_write, ["main", "east"], ["--lease-seconds=3"] if IS_EXPIRED else [])
