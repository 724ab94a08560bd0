#!/usr/bin/env python3
"""A C or Python rename or removal in flight lands after its guarding lock has passed on.

The first holder locks ledger.lock, writes ledger.tmp and calls rename("ledger.tmp", "ledger.dat")
during a partition that outlasts its lease. The next holder takes the lock and writes ledger.dat.
With --remove the call is remove("ledger.dat"). With --control the partition ends within the lease.
"""

import sys
import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Proxy, Server, run_scenario

NEXT_HOLDER_DATA = b"stable write of the next holder"


def check_name_change_is_fenced():
    Server()
    proxy = Proxy()
    first_holder, next_holder = ClientProcess(proxy.address), ClientProcess()
    next_holder.run_source(
        "with client.open('ledger.dat', 'c+') as data: data.write(0, b'initial')"
    )
    first_holder.run_source("guard = client.open('ledger.lock', 'c+'); lock = guard.lock()")
    first_holder.run_source(
        "with client.open('ledger.tmp', 'c+') as data: data.write(0, b'first holder')"
    )
    proxy.start_partition()
    print(f"lease_remaining at the call: {first_holder.run_source('guard.lease_remaining'):.1f} s")
    if "--remove" in sys.argv:
        first_holder.send_source("client.remove('ledger.dat')")
    else:
        first_holder.send_source("client.rename('ledger.tmp', 'ledger.dat')")
    if IS_CONTROL:
        time.sleep(2)
        proxy.end_partition()
        result = first_holder.receive_result()
        first_holder.run_source("lock.release()")

    next_holder.run_source(
        "guard = client.open('ledger.lock'); lock = guard.lock()", LEASE_SECONDS + 10
    )
    next_holder.run_source(
        f"with client.open('ledger.dat', 'c+') as data: data.write(0, {NEXT_HOLDER_DATA})"
    )
    if not IS_CONTROL:
        proxy.end_partition()
        result = first_holder.receive_result()
    print("result of the first holder's call:", result)
    expected = ("ok", NEXT_HOLDER_DATA)
    actual = next_holder.try_source("client.open('ledger.dat').read(0, 100)")
    return actual == expected, expected, actual


if __name__ == "__main__":
    run_scenario(check_name_change_is_fenced)
