#!/usr/bin/env python3
"""open_and_lock of a file that the client has open already releases its grant and locks again.

So a later waiter is served first. With --control the client does not have the file open.
With --other-path it has opened the file under its previous name.
"""

import re
import sys

import harness

HOLD_SOURCE = "grant_time = time.monotonic(); time.sleep(0.3); lock.release()"


def check_order(environment, is_control):
    environment.start_server()
    holder, first, second = map(environment.start_client, ("holder", "first", "second"))
    holder.run_source(
        "file = client.open('ledger', 'c+', delegation=False); lock = file.lock(0, 10)"
    )
    second.run_source("file = client.open('ledger')")
    first.run_source(f"earlier_file = client.open({'other' if is_control else 'ledger'!r}, 'c+')")
    name = "renamed" if "--other-path" in sys.argv else "ledger"
    if name != "ledger":
        holder.run_source(f"client.rename('ledger', {name!r})")

    def count_waiters():
        output = environment.run_admin("waits").stdout
        process_ids = re.findall(r"\bpid (\d+)", output)
        return sum(str(agent.process.pid) in process_ids for agent in (first, second))

    first.send_source(f"file, lock, _ = client.open_and_lock({name!r}, 0, 10); {HOLD_SOURCE}")
    harness.wait_until(lambda: count_waiters() == 1, 10, "the first waiter")
    second.send_source(f"lock = file.lock(0, 10); {HOLD_SOURCE}")
    harness.wait_until(lambda: count_waiters() == 2, 10, "the second waiter")
    holder.run_source("lock.release()")
    grant_times = {}
    for name, agent in (("first", first), ("second", second)):
        agent.receive_reply()
        grant_times[name] = agent.run_source("grant_time")
    order = sorted(grant_times, key=grant_times.get)
    return order == ["first", "second"], "grants in the order ['first', 'second']", order


harness.run_scenario(check_order)
