#!/usr/bin/env python3
"""`restore FILE --path` rewrites a file on a running server and leaves no audit event. --control
uses a snapshot.
"""
import json
import os
import time

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario


def check_audit_log(workspace):
    server = Server(workspace).start()
    agent = Agent(workspace)
    agent.run_source(
        f"file = rangefs.Client('{server.address}').open('/ledger', 'c+'); file.write(0, b'sunday')"
    )
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    agent.run_source("file.write(0, b'monday')")
    time.sleep(1.5)
    offset = os.path.getsize(server.data_directory + "/audit.log")
    server.run_command(
        "restore",
        *(["--snapshot", "sunday"] if IS_CONTROL else [backup]),
        "--path",
        "/ledger",
        check=True,
    )
    data = agent.run_source("file.read(0, 6)")
    server.stop()
    events = [
        json.loads(line)
        for line in read_file(server.data_directory + "/audit.log")[offset:].splitlines()
    ]
    names = [event["event"] for event in events]
    return (
        "command" in names,
        "a `command` event with its operator",
        f"the file has {data} again; events: {names}",
    )


run_scenario(check_audit_log)
