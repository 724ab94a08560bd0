#!/usr/bin/env python3
"""Library programs that have not used the root group never get DeadlockError.

Two single-threaded programs lock two records of one file in /east in opposite orders. With
--control each has first read the attributes of "/", which creates a session at the root group.
"""

import time

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 30


def check_deadlock(cluster):
    cluster.add_volume("/east", "east")
    programs = [cluster.start_agent(f"program{index}") for index in range(2)]
    for index, program in enumerate(programs):
        program.run_source("client = rangefs.Client(addresses)")
        if IS_CONTROL:
            program.run_source("client.get_attributes('/')")
        program.run_source(
            f"ledger = client.open('/east/ledger', 'c+'); lock = ledger.lock({index} * 4096, 4096)"
        )
    calls = []
    for index, program in enumerate(programs):
        calls.append(program.start_source(f"ledger.lock({1 - index} * 4096, 4096)"))
        time.sleep(0.2)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline and not any(call.is_finished() for call in calls):
        time.sleep(0.1)
    results = [call.result for call in calls]
    return (
        any("DeadlockError" in result for result in results),
        f"one call raises DeadlockError after about a second (timeout: {TIMEOUT_SECONDS} s)",
        results,
    )


run_scenario(check_deadlock, ["main", "east"])
