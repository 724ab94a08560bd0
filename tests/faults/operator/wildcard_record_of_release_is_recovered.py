#!/usr/bin/env python3
"""A file that a wildcard record of 0.3.0 covers waits for that record's client after the upgrade.

The file's only user and a desktop return first. With --control the clerk does too.
"""
import json
import sys
from pathlib import Path

from operator_harness import Agent, IS_CONTROL, Server, extract_store, run_scenario

sys.path.append(str(Path(__file__).parents[1] / "wire"))
import nfs_client  # noqa: E402


def complete_reclaim(owner):
    client = nfs_client.Client(2049, 90)
    client._owner = owner.encode()
    client.establish_session()
    client.complete_reclaim()


def check_covered_file(workspace):
    data_directory = extract_store("0.3.0", "wildcard-record", workspace.get_path("old"), "store")
    *owners, clerk_owner = json.loads(Path(workspace.get_path("old", "owners.json")).read_text())
    server = Server(workspace, options=["--no-root-squash"], data_directory=data_directory).start()
    for owner in owners:
        complete_reclaim(owner)
    user = Agent(workspace)
    user.run_source(f"client = rangefs.Client('{server.address}')")
    source = "lock = client.open('/ledger', 'r+', timeout={0}).lock(0, 1, timeout={0})"
    before, _ = ("skipped", None) if IS_CONTROL else user.try_source(source.format(3), timeout=60)
    complete_reclaim(clerk_owner)
    after, _ = user.try_source(source.format(45), timeout=100)
    return (
        before != "ok" and after == "ok",
        "no lock before the clerk's return, and a lock after it",
        f"before: {before}; after: {after}",
    )


run_scenario(check_covered_file)
