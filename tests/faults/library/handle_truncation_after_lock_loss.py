#!/usr/bin/env python3
"""Client::set_attributes that waits for a commit truncates after its lock has passed on.

The call follows an unstable write, and starts under a valid lock during a partition that outlasts
the lease. With --control the write is stable, and the call is fenced.
"""

from harness import LEASE_SECONDS, ClientProcess, Proxy, ScenarioProcess, Server, run_scenario

NEXT_HOLDER_DATA = b"stable write of the next holder"


def check_truncation_is_fenced():
    Server()
    proxy = Proxy()
    next_holder = ClientProcess()
    next_holder.run_source(
        "for path in ('ledger.lock', 'ledger.dat'): client.open(path, 'c+').close()"
    )
    first_holder = ScenarioProcess("truncate_by_handle", proxy.address)
    assert first_holder.read_line() == "ok"
    proxy.start_partition()
    first_holder.send_line()

    next_holder.run_source(
        "guard = client.open('ledger.lock'); lock = guard.lock()", LEASE_SECONDS + 10
    )
    next_holder.run_source(f"data = client.open('ledger.dat'); data.write(0, {NEXT_HOLDER_DATA})")
    proxy.end_partition()
    print("result of the first holder's call:", first_holder.read_line())
    actual = next_holder.run_source("data.read(0, 100)")
    return actual == NEXT_HOLDER_DATA, NEXT_HOLDER_DATA, actual


if __name__ == "__main__":
    run_scenario(check_truncation_is_fenced)
