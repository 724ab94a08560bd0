#!/usr/bin/env python3
"""A byte that changes in a data file of 0.1.0, which has no checksums, is served as data.

--control changes no byte.
"""
import os

from operator_harness import Agent, IS_CONTROL, Server, extract_store, run_scenario, write_file


def check_ledger(workspace):
    data_directory = extract_store("0.1.0", "imported-ledger", workspace.get_path("old"), "store")
    server = Server(workspace, data_directory=data_directory)
    [name] = os.listdir(server.data_directory + "/data")
    if not IS_CONTROL:
        write_file(f"{server.data_directory}/data/{name}", b"balance=0000")
    server.start()
    status, data = Agent(workspace).try_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'r').read(0, 100)"
    )
    return status != "ok" or data == b"balance=1000", "b'balance=1000', or an error", data


os.umask(0)
run_scenario(check_ledger)
