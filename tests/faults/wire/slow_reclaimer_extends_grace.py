#!/usr/bin/env python3
"""A client that returns after a restart, but never reclaims, blocks its file for two leases.

With --control it does not return.
"""

import time

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario

LEASE_SECONDS = 6
RECORD = wire.ByteRange(0, 4096)


def check_grace_duration() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", lease_seconds=LEASE_SECONDS) as server:
        holder = server.connect_client()
        holder.open_file(b"ledger", create=True).acquire_lock(RECORD)
        holder.disconnect()
        server.kill()
        server.start()
        start_time = time.monotonic()
        if not IS_CONTROL:
            holder.establish_session()
        waiter = server.connect_client(1001)
        waiter.request_timeout = 120
        waiter.open_file(b"ledger").acquire_lock(RECORD)
        lease_count = (time.monotonic() - start_time) / LEASE_SECONDS
        return lease_count < 1.5, "a wait of one lease", f"{lease_count:.1f} leases"


run_scenario(check_grace_duration)
