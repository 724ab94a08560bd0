#!/usr/bin/env python3
"""The backup of a new, empty store replaces the last backup of a lost store if 0.1.0 wrote that.

--control takes the first backup with 0.2.0.
"""
import os
import shutil

from operator_harness import Agent, IS_CONTROL, Server, run_rangefs, run_scenario


def check_backup(workspace):
    server = Server(workspace, version="0.2.0" if IS_CONTROL else "0.1.0").start()
    writer = Agent(workspace, server.version)
    writer.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'c+');"
        "file.write(0, b'balance'); client.close()"
    )
    backup = workspace.get_path("nightly.rangefs")
    server.run_command("backup", backup, check=True)
    server.stop()
    shutil.rmtree(server.data_directory)  # The machine is reinstalled with the current version.
    server.start("current")
    result = server.run_command("backup", backup)
    print(f"backup of the empty store: status {result.returncode}: {result.stderr.strip()}")
    run_rangefs("restore", backup, "--data-dir", workspace.get_path("restored"), check=True)
    run_rangefs(
        "export",
        workspace.get_path("tree"),
        "--data-dir",
        workspace.get_path("restored"),
        check=True,
    )
    names = os.listdir(workspace.get_path("tree"))
    return (
        names == ["ledger"],
        "nightly.rangefs still restores ['ledger']",
        f"status {result.returncode}; nightly.rangefs restores {names}",
    )


run_scenario(check_backup)
