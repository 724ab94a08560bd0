#!/usr/bin/env python3
"""An unlock does not wait for an asynchronous truncating open.

The round trip is 200 ms, and no fault is injected. With --control the call is set_size_async.
"""

import time

from harness import ClientProcess, Proxy, ScenarioProcess, Server, run_scenario

NEXT_HOLDER_DATA = b"stable write of the next holder"


def check_unlock_waits_for_truncation():
    Server()
    next_holder = ClientProcess()
    next_holder.run_source(
        "guard, data = client.open('ledger.lock', 'c+'), client.open('ledger.dat', 'c+')"
    )
    proxy = Proxy(delay_seconds=0.1)
    first_holder = ScenarioProcess("unlock_after_async_truncation", proxy.address)
    assert first_holder.read_line() == "ok"
    next_holder.send_source(f"lock = guard.lock(); data.write(0, {NEXT_HOLDER_DATA})")
    time.sleep(0.2)
    first_holder.send_line()
    assert next_holder.receive_result()[0] == "ok"
    print("result of the truncation:", first_holder.read_line())
    actual = next_holder.run_source("data.read(0, 100)")
    return actual == NEXT_HOLDER_DATA, NEXT_HOLDER_DATA, actual


if __name__ == "__main__":
    run_scenario(check_unlock_waits_for_truncation)
