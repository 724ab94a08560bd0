#!/usr/bin/env python3
"""Six backups to a stalled destination block every administration command. --control starts five.
"""
import subprocess
import time

from operator_harness import Agent, IS_CONTROL, Server, get_program, run_scenario


def check_administration(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'c+').write(0, b'r' * (20 << 20))"
    )
    for _ in range(5 if IS_CONTROL else 6):
        workspace.start_process(
            [get_program(), "backup", "-", "--data-dir", server.data_directory],
            "backup.log",
            stdout=subprocess.PIPE,
        )
    time.sleep(3)
    try:
        server.run_command("admin", "health", timeout=20)
        return True, "admin health answers", "it answers"
    except subprocess.TimeoutExpired:
        return False, "admin health answers", "no answer in 20 s"


run_scenario(check_administration)
