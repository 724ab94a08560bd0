#!/usr/bin/env python3
"""A live client misses the grace period of a group that returns on new addresses.

The client asks the root group again only after 4, 8, 16, 32, ... s. Group east is down for 18 s,
with a lease of 8 s; with --default-lease it is down for 132 s. With --control its addresses stay
the same.
"""

import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario

HAS_DEFAULT_LEASE = "--default-lease" in sys.argv


def check_reclaim(cluster):
    cluster.add_volume("/east", "east")
    program = cluster.start_agent("program")
    program.run_source(
        "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'x+')"
    )
    program.run_source("lock = ledger.lock(); ledger.write(0, b'record')")
    east = cluster.groups["east"]
    east.stop_members(signal.SIGTERM)
    time.sleep(132 if HAS_DEFAULT_LEASE else 18)
    if not IS_CONTROL:
        for number, member in enumerate(east.members, 1):
            member.host = f"127.0.9.{number}"
    east.write_config()
    east.start_members()
    east.wait_for_primary()
    start_time = time.monotonic()
    actual = program.try_source(
        "ledger.write(0, b'record') or 'written'", 150 if HAS_DEFAULT_LEASE else 40
    )
    print(
        f"the write returned {time.monotonic() - start_time:.1f} s after the group began to serve"
    )
    return actual == "'written'", "'written'", actual


run_scenario(check_reclaim, ["main", "east"], [] if HAS_DEFAULT_LEASE else ["--lease-seconds=8"])
