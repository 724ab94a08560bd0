#!/usr/bin/env python3
"""write_and_unlock_async releases a lock that the same owner acquires afterwards.

No fault is injected. With --control the program calls write_async and unlock_async instead.
"""

from harness import ClientProcess, ScenarioProcess, Server, run_scenario


def check_second_lock_stays_held():
    Server()
    other_user = ClientProcess()
    holder = ScenarioProcess("relock_after_async_unlock")
    holder_result = holder.read_line()
    status, _ = other_user.try_source("lock = client.open('ledger').lock(0, 4096, timeout=3)")
    return (
        (holder_result, status) != ("ok", "ok"),
        "at most one process has the exclusive lock on record 0",
        f"the holder's lock, never unlocked: {holder_result}; the other process's lock: {status}",
    )


if __name__ == "__main__":
    run_scenario(check_second_lock_stays_held)
