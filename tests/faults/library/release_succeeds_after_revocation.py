#!/usr/bin/env python3
"""A revoked holder leaves its `with` blocks without any error.

The holder of a locally granted lock is partitioned for longer than its lease, and another client
takes the lock. The holder then releases the lock and closes the file, and the partition ends.
With --control its lock is granted by the server.
"""

import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Proxy, Server, run_scenario


def check_release_reports_revocation():
    Server()
    proxy = Proxy()
    holder, next_holder = ClientProcess(proxy.address), ClientProcess()
    holder.run_source(f"ledger = client.open('ledger', 'c+', delegation={not IS_CONTROL})")
    holder.run_source("lock = ledger.lock(0, 4096)")
    proxy.start_partition()
    next_holder.run_source("lock = client.open('ledger').lock(0, 4096)", LEASE_SECONDS + 10)
    holder.send_source("with ledger, lock: pass")
    time.sleep(1)
    proxy.end_partition()
    status, _ = holder.receive_result()
    time.sleep(1)
    is_lost, count = holder.run_source("ledger.is_lost, client.get_statistics().lost_lock_count")
    return (
        status == "LockLostError",
        "LockLostError from the release, or at least from the close",
        f"status={status} is_lost={is_lost} lost_lock_count={count}",
    )


if __name__ == "__main__":
    run_scenario(check_release_reports_revocation)
