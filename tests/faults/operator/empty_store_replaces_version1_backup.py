#!/usr/bin/env python3
"""The backup of a new, empty store replaces the last backup of a lost store if 0.1.0 wrote that.

--control takes the first backup with 0.2.0.
"""
import os

from operator_harness import IS_CONTROL, Server, extract_fixture, run_rangefs, run_scenario


def check_backup(workspace):
    release = "0.2.0" if IS_CONTROL else "0.1.0"
    backup = extract_fixture(release, "imported-ledger", workspace.get_path("lost")) + "/backup"
    server = Server(workspace).start()  # The machine is reinstalled with the current version.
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
        "the backup still restores ['ledger']",
        f"status {result.returncode}; the backup restores {names}",
    )


run_scenario(check_backup)
