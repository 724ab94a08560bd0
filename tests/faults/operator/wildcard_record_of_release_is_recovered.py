#!/usr/bin/env python3
"""A file that a wildcard record of 0.3.0 covers waits for that record's client after the upgrade.

With --control 0.3.0 itself restarts.
"""
import os
import signal
import time

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, run_scenario

# 0.3.0 keeps a new wildcard record for 2 s.
MAX_RECORD_AGE_SECONDS = 1.9
MAX_SETUP_COUNT = 5


def crash_with_wildcard_record(workspace, index):
    """Returns the server, the stopped clerk and a user, or None if the record may have expired."""
    server = Server(workspace, f"data{index}", 2049 + index, version="0.3.0").start()
    desktop, clerk, user = Agent(workspace), Agent(workspace), Agent(workspace)
    user.run_source(
        f"client = rangefs.Client('{server.address}', delegations=False);"
        "file = client.open('/ledger', 'c+')"
    )
    for agent in (desktop, clerk):
        agent.run_source(f"client = rangefs.Client('{server.address}')")
        open_time = time.monotonic()
        agent.run_source("file = client.open('/journal', 'c+'); file.lock(0, 1).release()")
    clerk.process.send_signal(signal.SIGSTOP)
    os.waitpid(clerk.process.pid, os.WUNTRACED)
    server.process.kill()
    record_age = time.monotonic() - open_time
    server.process.wait()
    return (server, clerk, user) if record_age < MAX_RECORD_AGE_SECONDS else None


def check_covered_file(workspace):
    setups = (crash_with_wildcard_record(workspace, index) for index in range(MAX_SETUP_COUNT))
    setup = next(filter(None, setups), None)
    if setup is None:
        raise HarnessError(f"no crash followed its handoff within {MAX_RECORD_AGE_SECONDS} s")
    server, clerk, user = setup
    server.start("0.3.0" if IS_CONTROL else "current")
    before, _ = user.try_source("lock = file.lock(0, 1, timeout=3)", timeout=60)
    clerk.process.send_signal(signal.SIGCONT)
    after, _ = user.try_source("lock = file.lock(0, 1, timeout=45)", timeout=60)
    return (
        before != "ok" and after == "ok",
        "no lock before the clerk's return, and a lock after it",
        f"before: {before}; after: {after}",
    )


run_scenario(check_covered_file)
