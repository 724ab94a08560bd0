#!/usr/bin/env python3
"""An open that times out has created its file.

The network fails between the creation and its reply. With --control it fails before the request.
"""

import harness


def check_creation(environment, is_control):
    environment.start_server()
    proxy = harness.Proxy()
    program = environment.start_client("program", proxy.address)
    reader = environment.start_client("reader")

    def partition_network(_record, is_from_client):
        proxy.is_partitioned |= is_control or not is_from_client

    proxy.on_record = partition_network
    error = program.try_command("client.open('ledger', 'x+', timeout=2)")["error"]
    if not (error or "").startswith("UnknownOutcomeError"):
        raise harness.HarnessError(f"the open gave {error=}")
    names = reader.run_source("client.list_directory()")
    return not names, "an open that fails has no effect", f"it gave {error!r}, and {names=}"


harness.run_scenario(check_creation)
