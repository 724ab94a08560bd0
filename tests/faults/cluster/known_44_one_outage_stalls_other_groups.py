#!/usr/bin/env python3
"""An outage of group west stalls locks in group east.

A program has a lock in west, which is down for longer than the lease of 4 s. With --killed, the
lease is the default, and the program is killed; its successor waits for its lock in east. With
--control the program does not use west.
"""

import sys
import time

from cluster_harness import IS_CONTROL, run_scenario

IS_KILLED = "--killed" in sys.argv


def check_outage(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    program = cluster.start_agent("program")
    open_source = "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'c+')"
    program.run_source(open_source)
    if not IS_CONTROL:
        program.run_source("west_lock = client.open('/west/ledger', 'c+').lock()")
    cluster.groups["west"].stop_members()
    if IS_KILLED:
        program.run_source("lock = ledger.lock()")
        program.process.kill()
        program.process.wait()
        program = cluster.start_agent("successor")
        program.run_source(open_source)
    else:
        time.sleep(5)
    actual = program.try_source("ledger.lock(timeout=10) and 'granted'")
    return actual == "'granted'", "'granted'", actual


run_scenario(check_outage, ["main", "east", "west"], [] if IS_KILLED else ["--lease-seconds=4"])
