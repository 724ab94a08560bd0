#!/usr/bin/env python3
"""`rangefs backup FILE 2>&-` writes its messages into the backup, which then replaces the good one.

Any message does that, such as the progress line after 2 s. Here it is the note that the base is
unusable. --control uses 2>/dev/null.
"""
import os
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, get_program, run_rangefs, run_scenario


def check_backup(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'c+').write(0, b'balance')"
    )
    backup, base = workspace.get_path("nightly.rangefs"), workspace.get_path("truncated.rangefs")
    server.run_command("backup", backup, check=True)
    server.run_command("backup", base, check=True)
    os.truncate(base, os.path.getsize(base) - 1)
    redirection = "2>/dev/null" if IS_CONTROL else "2>&-"
    result = subprocess.run(
        [
            "sh",
            "-c",
            f'"$@" {redirection}',
            "sh",
            get_program(),
            "backup",
            backup,
            "--base",
            base,
            "--data-dir",
            server.data_directory,
        ],
        stdin=subprocess.DEVNULL,
        timeout=60,
    )
    checked = run_rangefs("check", "--backup", backup)
    return (
        checked.returncode == 0,
        "nightly.rangefs is the old or a new valid backup",
        (
            f"backup status {result.returncode}; check status {checked.returncode}:"
            f" {checked.stderr.splitlines()[0]}"
        ),
    )


run_scenario(check_backup)
