#!/usr/bin/env python3
"""An open or lock that has had an effect reports a plain timeout.

The server's replies stop during the call. With --control the requests stop too.
"""

import time

from harness import IS_CONTROL, ClientProcess, Proxy, Server, run_scenario


def check_failed_calls_have_no_effect():
    Server()
    proxy = Proxy(delay_seconds=0.1)
    caller, observer = ClientProcess(proxy.address), ClientProcess()
    observer.run_source(
        "ledger = client.open('ledger', 'c+', delegation=False); ledger.write(0, b'data')"
    )
    caller.run_source("ledger = client.open('ledger', delegation=False)")
    # The call, the seconds until the replies stop, and a test for its effect.
    cases = {
        "created": ("client.open('new', 'x+', timeout=1)", 0, "'new' in client.list_directory()"),
        "truncated": ("client.open('ledger', 'w+', timeout=1)", 0.25, "ledger.get_size() == 0"),
        "locked": ("ledger.lock(0, 4, timeout=1)", 0, "ledger.test_lock(0, 4) is not None"),
    }
    effects = []
    for effect, (call, delay_seconds, test) in cases.items():
        caller.send_source(f"result = {call}")
        time.sleep(delay_seconds)
        proxy.forwards_replies.clear()
        if IS_CONTROL:
            proxy.forwards_requests.clear()
        if caller.receive_result(4)[0] not in ("ok", "UnknownOutcomeError") and observer.run_source(
            test
        ):
            effects.append(effect)
        proxy.end_partition()
        caller.receive_result(2)
    return not effects, "effects of calls with a plain timeout: []", f"effects: {effects}"


if __name__ == "__main__":
    run_scenario(check_failed_calls_have_no_effect)
