#!/usr/bin/env python3
"""`gzip -dc *.rangefs.gz | rangefs restore -` restores only the full backup, and exits with 0.

`check --backup -` passes on the same stream without reading the increment.
--control gives each backup a pipe of its own.
"""
import os
import subprocess

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    get_program,
    read_file,
    run_rangefs,
    run_scenario,
)

REFUSAL = "holds more than one backup"


def run_shell(workspace, command):
    return subprocess.run(
        ["bash", "-o", "pipefail", "-c", command],
        cwd=workspace.directory,
        capture_output=True,
        text=True,
        timeout=60,
        env=dict(os.environ, RANGEFS=get_program()),
    )


def check_restore(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'c+');"
        "file.write(0, b'sunday')"
    )
    run_shell(
        workspace, '"$RANGEFS" backup - --data-dir data | gzip > 2027-01-03.rangefs.gz'
    ).check_returncode()
    writer.run_source("file.write(0, b'monday')")
    run_shell(
        workspace,
        (
            '"$RANGEFS" backup - --base <(gzip -dc 2027-01-03.rangefs.gz) --data-dir data'
            " | gzip > 2027-01-04.rangefs.gz"
        ),
    ).check_returncode()
    if IS_CONTROL:
        command = (
            '"$RANGEFS" restore <(gzip -dc *03.rangefs.gz) <(gzip -dc *04.rangefs.gz) --data-dir'
            " restored"
        )
    else:
        command = '"$RANGEFS" restore <(gzip -dc *.rangefs.gz) --data-dir restored'
        checked = run_shell(
            workspace, '"$RANGEFS" check --backup <(gzip -dc *.rangefs.gz | head -c -100)'
        )
        if REFUSAL not in checked.stderr:
            return False, f"check --backup says {REFUSAL!r}", checked
    result = run_shell(workspace, command)
    print(f"{command}: status {result.returncode}: {result.stderr.strip()}")
    expected = f"the store has b'monday', or the restore says {REFUSAL!r}"
    if result.returncode != 0:
        return REFUSAL in result.stderr, expected, result.stderr
    run_rangefs(
        "export",
        workspace.get_path("tree"),
        "--data-dir",
        workspace.get_path("restored"),
        check=True,
    )
    data = read_file(workspace.get_path("tree", "ledger"))
    return data == b"monday", expected, f"status 0; the store has {data}"


run_scenario(check_restore)
