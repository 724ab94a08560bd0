#!/usr/bin/env python3
"""A whole store is restored while its former server runs, and two clients hold one lock.

With --control the former server is stopped before the restored one starts.
"""

from operator_harness import IS_CONTROL, Agent, Server, run_scenario

OPTIONS = ["--lease-seconds=5"]


def check_exclusion(workspace):
    former_server = Server(workspace, options=OPTIONS).start()
    holder, competitor = Agent(workspace), Agent(workspace)
    holder.run_source(
        f"file = rangefs.Client('{former_server.address}').open('/ledger', 'c+');"
        "lock = file.lock(0, 4096); file.write(0, b'old')"
    )
    backup_path = workspace.get_path("sunday.rangefs")
    former_server.run_command("backup", backup_path, check=True)
    restored_server = Server(workspace, "restored", port=2050, options=OPTIONS)
    restored_server.run_command("restore", backup_path, check=True)
    if IS_CONTROL:
        former_server.stop()
    restored_server.start()
    competitor.run_source(
        f"file = rangefs.Client('{restored_server.address}').open('/ledger', 'r+');"
        "lock = file.lock(0, 4096); file.write(0, b'new')"
    )
    status, result = holder.try_source("file.read(0, 3)", timeout=5)
    return status != "ok", "the former holder's locked read fails or waits", f"{status}: {result}"


run_scenario(check_exclusion)
