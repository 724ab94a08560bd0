#!/usr/bin/env python3
"""A truncating open that starts under a valid lock lands after that lock has passed on.

The first holder locks ledger.lock and calls open("ledger.dat", "w+") during a partition that
outlasts its lease. The next holder takes the lock and writes ledger.dat. With --control, the first
holder has the file open already and truncates it with set_size(0), which is fenced. With --write
the open does not truncate, and a write follows it.
"""

import sys

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Proxy, Server, run_scenario

NEXT_HOLDER_DATA = b"stable write of the next holder"


def check_truncation_is_fenced():
    Server()
    proxy = Proxy()
    first_holder, next_holder = ClientProcess(proxy.address), ClientProcess()
    next_holder.run_source(
        "with client.open('ledger.dat', 'c+') as data: data.write(0, b'initial')"
    )
    first_holder.run_source("guard = client.open('ledger.lock', 'c+'); lock = guard.lock()")
    if IS_CONTROL:
        first_holder.run_source("data = client.open('ledger.dat')")
    proxy.start_partition()
    print(f"lease_remaining at the call: {first_holder.run_source('guard.lease_remaining'):.1f} s")
    if IS_CONTROL:
        first_holder.send_source("data.set_size(0)")
    elif "--write" in sys.argv:
        first_holder.send_source("client.open('ledger.dat').write(0, b'FIRST HOLDER')")
    else:
        first_holder.send_source("data = client.open('ledger.dat', 'w+')")

    next_holder.run_source(
        "guard = client.open('ledger.lock'); lock = guard.lock()", LEASE_SECONDS + 10
    )
    next_holder.run_source(f"data = client.open('ledger.dat'); data.write(0, {NEXT_HOLDER_DATA})")
    proxy.end_partition()
    print("result of the first holder's call:", first_holder.receive_result())
    actual = next_holder.run_source("data.read(0, 100)")
    return actual == NEXT_HOLDER_DATA, NEXT_HOLDER_DATA, actual


if __name__ == "__main__":
    run_scenario(check_truncation_is_fenced)
