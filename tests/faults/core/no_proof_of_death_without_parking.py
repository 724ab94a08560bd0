#!/usr/bin/env python3
"""With park_timeout_ms below 500, a waiter never proves that a killed holder is dead.

With --control the server has the default park_timeout_ms.
"""


import harness


def check_release(environment, is_control):
    environment.start_server(*([] if is_control else ["--park-timeout-ms", 400]))
    waiter = environment.start_client("waiter")
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.process.kill()
    holder.process.wait()
    lock = waiter.try_command("client.open('ledger').lock(0, 4096, timeout=20)")
    return (
        lock["error"] is None and lock["seconds"] < 5,
        "a waiter on the same host gets a killed program's lock after about 1 s",
        f"{lock['error'] or 'granted'} after {lock['seconds']:.1f} s",
    )


harness.run_scenario(check_release)
