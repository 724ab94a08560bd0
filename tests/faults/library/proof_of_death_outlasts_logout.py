#!/usr/bin/env python3
"""A killed program's lock must end early although logind has deleted its user's files in /dev/shm.

Run it with --default-lease. With --control the files stay.
"""

import shutil
import subprocess

import common
from harness import ADDRESS, IS_CONTROL, Server, run_scenario, workspace

USER_ID = 4321
OPEN_SOURCE = f"os.setuid({USER_ID}); ledger = rangefs.Client({ADDRESS!r}).open('ledger', 'c+')"


def check_successor():
    Server()
    holder, successor = common.Agent(workspace), common.Agent(workspace)
    for agent in (holder, successor):
        agent.run_source("None")  # It has loaded the library, which may be below /var/tmp.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/tmp"], check=True, timeout=10)
    holder.run_source(f"{OPEN_SOURCE}; lock = ledger.lock()")
    if not IS_CONTROL:
        shutil.rmtree(f"/dev/shm/rangefs-{USER_ID}")
    holder.process.kill()
    holder.process.wait()
    status, _ = successor.try_source(f"{OPEN_SOURCE}; ledger.lock(timeout=30)", 40)
    return status == "ok", "ok", status


run_scenario(check_successor)
