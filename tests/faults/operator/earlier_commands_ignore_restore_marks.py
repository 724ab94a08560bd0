#!/usr/bin/env python3
"""Commands of 0.4.0 report success for a partly restored file of an upgraded server.

Its `backup` replaces the intact backup with one of the mixed file. With --restore, its `restore`
exits with status 0, but locks still fail. --control runs the current commands.
"""
import sys

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario
from stopped_command import start_stopped_command


def check_command(workspace):
    server = Server(workspace, options=["--lease-seconds", "5"]).start()
    agent = Agent(workspace)
    backup_path = workspace.get_path("backup")
    agent.run_source(f"client = rangefs.Client('{server.address}')")
    agent.run_source("file = client.open('/ledger', 'c+'); file.write(0, b'o' * (6 << 20))")
    server.run_command("backup", backup_path, check=True)
    agent.run_source("file.write(0, b'n' * (6 << 20))")
    arguments = ["restore", backup_path, "--path", "/ledger"]
    start_stopped_command(
        workspace, [*arguments, "--data-dir", server.data_directory], STOP_AT_READ="1"
    ).kill()
    assert agent.try_source("file.lock()")[0] == "OSError"

    version = "current" if IS_CONTROL else "0.4.0"
    if "--restore" in sys.argv:
        status = server.run_command(*arguments, version=version).returncode
        result = agent.try_source("file.lock().release()")
        return status != 0 or result[0] == "ok", "status 1, or a lock", f"{status=} {result=}"
    contents = read_file(backup_path)
    status = server.run_command("backup", backup_path, version=version).returncode
    is_kept = read_file(backup_path) == contents
    return status == 1 and is_kept, "status=1 is_kept=True", f"{status=} {is_kept=}"


run_scenario(check_command)
