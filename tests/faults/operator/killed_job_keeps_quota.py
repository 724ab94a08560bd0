#!/usr/bin/env python3
"""A killed program's open file without a name fills its quota until the client is revoked.

That takes two weeks, because no other client can conflict with such a file.
--control leaves the file's name, which the administrator removes after the kill.
"""
import os

from common import poll_until
from expectations import get_outcome
from operator_harness import IS_CONTROL, Agent, Server, run_scenario, write_file

LEASE_SECONDS = 2
TIMEOUT_SECONDS = 60


def check_quota(workspace):
    options = ["--no-root-squash", "--lease-seconds", str(LEASE_SECONDS)]
    server = Server(workspace, options=options).start()
    directory = workspace.start_mount(server.address) + "/team"
    os.mkdir(directory)
    server.run_command("admin", "set-quota", "/team", "--bytes", "4M", check=True)
    job = Agent(workspace)
    job.run_source(f"client = rangefs.Client({server.address!r})")
    job.run_source("file = client.open('team/scratch', 'x+')")
    if not IS_CONTROL:
        job.run_source("client.remove('team/scratch')")
    job.run_source("file.write(0, b'x' * (4 << 20))")
    job.kill_process()
    if IS_CONTROL:
        os.unlink(directory + "/scratch")

    def write_ledger():
        return get_outcome(write_file, directory + "/ledger", b"record")

    poll_until(lambda: write_ledger() == "ok", TIMEOUT_SECONDS, 0.2)
    outcome = write_ledger()
    used_bytes = server.call_admin("quotas")["quotas"][0]["used_bytes"]
    return (
        outcome == "ok",
        f"a write to the empty tree succeeds within {TIMEOUT_SECONDS} s of the kill",
        f"outcome={outcome}, used_bytes={used_bytes}, names={os.listdir(directory)}",
    )


run_scenario(check_quota)
