#!/usr/bin/env python3
"""An open with O_TRUNC that waits for a write-back must not truncate after its lock has passed on.

A job holds job.lock and has stored into its mapping of the ledger. It opens the ledger with
O_TRUNC, and its mount is cut off during the write-back that precedes the truncation. Another client
gets the lock and writes the ledger. The network then recovers. With --control the job calls
ftruncate instead.
"""

import harness


def check_ledger(environment, is_control):
    environment.start_server("--lease-seconds", 3)
    proxy = harness.Proxy()
    mount_point, _ = environment.start_mount("mount", proxy.address, "shared_mappings")
    job, successor = environment.start_agent(), environment.start_client("successor")
    job.run_source(
        f"os.chdir({mount_point!r}); guard = os.open('job.lock', os.O_RDWR | os.O_CREAT)\n"
        "fcntl.lockf(guard, fcntl.LOCK_EX)\n"
        "ledger = os.open('ledger', os.O_RDWR | os.O_CREAT | os.O_SYNC)\n"
        "os.write(ledger, b'initial'); import mmap; mapping = mmap.mmap(ledger, 0)"
    )

    def start_partition(record, is_from_client):
        if is_from_client and b"REVOKED" in record:
            proxy.is_partitioned = True

    proxy.on_record = start_partition
    job.run_source("mapping[:] = b'REVOKED'")
    call = "os.open('ledger', os.O_WRONLY | os.O_TRUNC)"
    if is_control:
        call, proxy.is_partitioned = "os.ftruncate(ledger, 0)", True
    job.send_source(call)
    harness.wait_until(lambda: proxy.is_partitioned, 10, "the write-back")
    successor.run_source(
        "lock = client.open('job.lock').lock(); ledger = client.open('ledger')\n"
        "ledger.write(0, b'current')"
    )
    proxy.is_partitioned = False
    error = job.receive_reply(15)["error"]
    content = successor.run_source("ledger.read(0, 100).decode()")
    return (
        content == "current",
        "the call fails, and the ledger has 'current'",
        f"the call gave {error or 'success'}, and the ledger has {content!r}",
    )


harness.run_scenario(check_ledger)
