#!/usr/bin/env python3
"""After an interrupted live restore, a client that locks the file reads a mixture of both versions.

--control does not interrupt the restore.
"""
import time

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, get_program, run_scenario

MIB_COUNT = 100


def check_restore(workspace):
    server = Server(workspace, options=["--lease-seconds", "5"]).start()
    agent = Agent(workspace)
    agent.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    fill_source = f"for index in range({MIB_COUNT}): file.write(index << 20, %r * (1 << 20))"
    agent.run_source(fill_source % b"o")
    server.run_command("admin", "create-snapshot", "old", check=True)
    agent.run_source(fill_source % b"n")
    restore = workspace.start_process(
        [
            get_program(),
            "restore",
            "--snapshot",
            "old",
            "--path",
            "/ledger",
            "--data-dir",
            server.data_directory,
        ],
        "restore.log",
    )
    if not IS_CONTROL:
        agent.run_source(
            "import os\nwhile file.read(10 << 20, 1) != b'o':"
            f" pass\nos.kill({server.process.pid}, 9)"
        )
        server.process.wait(60)
        server.start()
    if (restore.wait(60) == 0) != IS_CONTROL:
        raise HarnessError(f"the restore exited with {restore.returncode}")
    start_time = time.monotonic()
    agent.run_source("lock = file.lock()", timeout=100)
    wait = time.monotonic() - start_time
    data = agent.run_source(f"b''.join(file.read(index << 20, 1) for index in range({MIB_COUNT}))")
    return (
        len(set(data)) == 1,
        "one version",
        (
            f"{data.count(b'o')} MiB old and {data.count(b'n')} MiB new, after a lock wait of"
            f" {wait:.1f} s"
        ),
    )


run_scenario(check_restore)
