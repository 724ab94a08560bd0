#!/usr/bin/env python3
"""While a single server's disk is stalled and writes hang, `health` has no problem and no warning.

--control does not stall the disk.
"""
import os
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, write_file


def check_health(workspace):
    shim, stall_file = workspace.get_path("stalled_sync.so"), workspace.get_path("stall")
    subprocess.run(
        [
            "gcc",
            "-shared",
            "-fPIC",
            "-o",
            shim,
            os.path.join(os.path.dirname(__file__), "stalled_sync.c"),
        ],
        check=True,
    )
    server = Server(workspace).start(env=dict(os.environ, LD_PRELOAD=shim, STALL_FILE=stall_file))
    writer = Agent(workspace)
    writer.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    if not IS_CONTROL:
        write_file(stall_file, b"")
    status, _ = writer.try_source("file.write(0, b'record')", timeout=40)
    health = server.call_admin("health")
    return (
        status != "timeout" or bool(health["problems"] or health["warnings"]),
        "the write returns, or health has a problem or a warning",
        f"write after 40 s: {status}; health: {health}",
    )


run_scenario(check_health)
