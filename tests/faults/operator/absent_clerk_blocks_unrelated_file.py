#!/usr/bin/env python3
"""After a crash just after a handoff, a file waits for an absent clerk that never opened it.

With --control the clerk opens a file that is delegated to nobody.
"""
import os
import signal

from operator_harness import Agent, IS_CONTROL, Server, run_scenario


def check_unrelated_file(workspace):
    server = Server(workspace).start()
    desktop, clerk, user = Agent(workspace), Agent(workspace), Agent(workspace)
    user.run_source(
        f"client = rangefs.Client('{server.address}', delegations=False);"
        "file = client.open('/ledger', 'c+')"
    )
    for agent, path in ((desktop, "/journal"), (clerk, "/other" if IS_CONTROL else "/journal")):
        agent.run_source(
            f"client = rangefs.Client('{server.address}'); file = client.open('{path}', 'c+');"
            "file.lock(0, 1).release()"
        )
    clerk.process.send_signal(signal.SIGSTOP)
    os.waitpid(clerk.process.pid, os.WUNTRACED)
    server.stop(signal.SIGKILL)
    server.start()
    status, _ = user.try_source("lock = file.lock(0, 1, timeout=10)", timeout=60)
    return status == "ok", "a lock within 10 s of a 90 s grace period", status


run_scenario(check_unrelated_file)
