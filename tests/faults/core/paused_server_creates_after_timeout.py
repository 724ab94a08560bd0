#!/usr/bin/env python3
"""An exclusive open runs after its call has timed out, because the server's CLOCK_BOOTTIME stopped.

The server's virtual machine is paused while the request is in its socket. Its wall clock counts the
pause. With --both-clocks neither clock does. With --later-call neither does, but the open is the
second after the pause, and the network delays it. With --control both clocks count the pause.
"""

import sys
import time

import harness
from paused_machine import PausedMachine


def time_out_open(program):
    if not program.try_command("client.open('ledger', 'x+', timeout=1)")["error"]:
        raise harness.HarnessError("the open did not time out")
    time.sleep(1)


def check_creation(environment, is_control):
    machine = PausedMachine(environment)
    environment.start_server(environment=machine.variables)
    proxy = harness.Proxy()
    program = environment.start_client("program", proxy.address)
    reader = environment.start_client("reader")
    is_later_call = "--later-call" in sys.argv
    stops_wall_clock = (is_later_call or "--both-clocks" in sys.argv) and not is_control
    with machine.pause_process(environment.server, not is_control, stops_wall_clock):
        time.sleep(5) if is_later_call else time_out_open(program)
    if is_later_call:
        program.run_source("client.open('report', 'x+', timeout=20).close()")
        proxy.is_partitioned = True
        time_out_open(program)
        proxy.is_partitioned = False
    program.run_source("client.get_attributes('/')")
    time.sleep(0.5)
    names = reader.run_source("client.list_directory()")
    return "ledger" not in names, "no creation runs after its call has returned", f"{names=}"


harness.run_scenario(check_creation)
