#!/usr/bin/env python3
"""A client whose two clocks stop during a pause grants a lock that another client holds.

It is cut off from the start of the pause. With --control its wall clock counts the pause.
"""

import os
from unittest import mock

import harness
from paused_machine import PausedMachine


def check_exclusion(environment, is_control):
    machine = PausedMachine(environment)
    environment.start_server("--lease-seconds", 10)
    proxy = harness.Proxy()
    competitor = environment.start_client("competitor")
    with mock.patch.dict(os.environ, machine.variables):
        guest = environment.start_client("guest", proxy.address)
    guest.run_source("file = client.open('ledger', 'c+'); file.lock(0, 1).release()")
    with machine.pause_process(guest.process, True, stops_wall_clock=not is_control):
        proxy.is_partitioned = True
        competitor.run_source("lock = client.open('ledger').lock(0, 1)", timeout=90)
    error = guest.try_command("lock = file.lock(0, 1, timeout=1)")["error"]
    return bool(error), "the revoked client gets no lock", f"its lock call gave {error=}"


harness.run_scenario(check_exclusion)
