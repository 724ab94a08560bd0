#!/usr/bin/env python3
"""A service whose data directory holds another store serves it as its own.

It must refuse, and name the file whose deletion accepts that store.
"""
import os

from operator_harness import Server, run_scenario


def check_start(workspace):
    store_id_file = workspace.get_path("store-id.json")
    options = ["--store-id-file", store_id_file]
    Server(workspace, "first", options=options).start().stop()
    Server(workspace, "second").start().stop()
    server = Server(workspace, "second", options=options).start(waits=False)
    exit_status = server.process.wait(60)
    names_file = f"delete {store_id_file}" in server.read_log()
    os.remove(store_id_file)
    server.start()
    actual = (exit_status, names_file, os.path.exists(store_id_file))
    return actual == (1, True, True), (1, True, True), actual


run_scenario(check_start)
