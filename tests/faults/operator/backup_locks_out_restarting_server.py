#!/usr/bin/env python3
"""A backup that starts while the server restarts keeps the server down for as long as it runs.

--control starts the backup just after the restart.
"""
import signal
import subprocess
import time

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, get_program, run_scenario


def check_restart(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'c+').write(0, b'r' * (20 << 20))"
    )
    server.stop(signal.SIGKILL)
    if IS_CONTROL:
        server.start()
    # Nothing reads the rest of the pipe, which stands for a slow destination.
    backup = workspace.start_process(
        [get_program(), "backup", "-", "--data-dir", server.data_directory],
        "backup.log",
        stdout=subprocess.PIPE,
    )
    backup.stdout.read(1)
    failure_count = 0
    while server.process.poll() is not None and failure_count < 10:
        time.sleep(1)  # RestartSec of rangefs.service
        try:
            server.start()
        except HarnessError:
            failure_count += 1
    is_serving = server.process.poll() is None
    return (
        is_serving,
        "the server serves",
        (
            "the server serves"
            if is_serving
            else f"{failure_count} starts failed: {server.read_log().splitlines()[-1]}"
        ),
    )


run_scenario(check_restart)
