#!/usr/bin/env python3
"""Ctrl-C does not end Python's File.write() while the server is down.

With --control the call is Client.open().
"""

import os
import signal

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

INTERRUPTIBLE_CALL = f"""
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
def make_call():
    try:
        client.open('other', 'c+') if {IS_CONTROL} else ledger.write(0, b'record')
    except KeyboardInterrupt:
        return "KeyboardInterrupt"
"""


def check_signal_interrupts_write():
    server = Server()
    writer = ClientProcess()
    writer.run_source(INTERRUPTIBLE_CALL)
    writer.run_source("ledger = client.open('ledger', 'c+')")
    server.kill()
    writer.send_source("make_call()")
    assert writer.receive_result(3)[0] == "timeout", "the call did not wait"
    os.kill(writer.process.pid, signal.SIGINT)
    expected, actual = ("ok", "KeyboardInterrupt"), writer.receive_result(5)
    return actual == expected, expected, actual


if __name__ == "__main__":
    run_scenario(check_signal_interrupts_write)
