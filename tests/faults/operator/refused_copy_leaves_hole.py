#!/usr/bin/env python3
"""A `cp` that exceeds a quota leaves a prefix of its source, as failed writes do.

The requests of one copy_file_range are independent, so a short last one can fit after a refusal.
--control copies with reads and writes.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

LEDGER = b"x" * ((3 << 20) + 5000)


def check_refused_copy(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    source, target = root + "/ledger", root + "/team/ledger"
    write_file(source, LEDGER)
    os.mkdir(root + "/team")
    server.run_command("admin", "set-quota", "/team", "--bytes", "2500K", check=True)
    command = ["cp", source, target]
    if IS_CONTROL:
        command = ["dd", f"if={source}", f"of={target}", "bs=8M"]
    error = subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
    data = read_file(target)
    return (
        "quota" in error and LEDGER.startswith(data),
        "EDQUOT, and a prefix of the source",
        f"size={len(data)} of {len(LEDGER)}, zero_count={data.count(0)}, error={error!r}",
    )


run_scenario(check_refused_copy)
