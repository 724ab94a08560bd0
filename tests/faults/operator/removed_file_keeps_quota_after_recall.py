#!/usr/bin/env python3
"""A removed file that nobody has open fills its quota for the 10 minutes of an `admin recall`.

--control leaves the recall out.
"""
import os

from common import poll_until
from expectations import get_outcome
from operator_harness import IS_CONTROL, Server, run_scenario, write_file

TIMEOUT_SECONDS = 5


def check_quota(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    directory = workspace.start_mount(server.address) + "/team"
    os.mkdir(directory)
    server.run_command("admin", "set-quota", "/team", "--bytes", "1M", check=True)
    write_file(directory + "/output", b"x" * (1 << 20))
    if not IS_CONTROL:
        server.run_command("admin", "recall", "/team/output", check=True)
    os.unlink(directory + "/output")

    def write_ledger():
        return get_outcome(write_file, directory + "/ledger", b"record")

    poll_until(lambda: write_ledger() == "ok", TIMEOUT_SECONDS, 0.2)
    outcome = write_ledger()
    return outcome == "ok", f"a write succeeds within {TIMEOUT_SECONDS} s of the removal", outcome


run_scenario(check_quota)
