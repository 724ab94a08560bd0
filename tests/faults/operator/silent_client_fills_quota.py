#!/usr/bin/env python3
"""A tree without any name refuses a write, until the lease of a killed program's client has ended.

That program had a file without a name open. With --control it closes the file first.
"""
import os

from expectations import get_outcome
from operator_harness import IS_CONTROL, Agent, Server, run_scenario, write_file


def check_quota(workspace):
    server = Server(workspace, options=["--no-root-squash", "--lease-seconds", "60"]).start()
    directory = workspace.start_mount(server.address) + "/team"
    os.mkdir(directory)
    server.run_command("admin", "set-quota", "/team", "--bytes", "4M", check=True)
    job = Agent(workspace)
    job.run_source(f"client = rangefs.Client({server.address!r})")
    job.run_source("file = client.open('team/scratch', 'x+')")
    job.run_source("file.write(0, b'x' * (4 << 20))")
    if IS_CONTROL:
        job.run_source("file.close()")
    job.run_source("client.remove('team/scratch')")
    job.kill_process()
    outcome = get_outcome(write_file, directory + "/ledger", b"record")
    return outcome == "ok", "a write to the empty tree succeeds", f"outcome={outcome}"


run_scenario(check_quota)
