#!/usr/bin/env python3
"""After a crash during a restore from a snapshot, a locking reader gets a mixture of two versions.

The result is correct wherever the crash occurs. --control does not kill the server.
"""
from operator_harness import Agent, IS_CONTROL, Server, get_program, run_scenario

MIB_COUNT = 100


def check_restore(workspace):
    server = Server(workspace, options=["--lease-seconds", "10"]).start()
    agent = Agent(workspace)
    open_source = f"client = rangefs.Client('{server.address}'); file = client.open('/data', 'c+')"
    fill_source = f"for index in range({MIB_COUNT}): file.write(index << 20, %r * (1 << 20))"
    agent.run_source(open_source)
    agent.run_source(fill_source % b"o", timeout=150)
    server.run_command("admin", "create-snapshot", "old", check=True)
    agent.run_source(fill_source % b"n", timeout=150)
    arguments = ["restore", "--snapshot", "old", "--path", "/data"]
    restore = workspace.start_process(
        [get_program(), *arguments, "--data-dir", server.data_directory], "restore.log"
    )
    if not IS_CONTROL:
        agent.run_source(
            "import os\nwhile file.read(10 << 20, 1) != b'o':"
            f" pass\nos.kill({server.process.pid}, 9)",
            timeout=150,
        )
        server.process.wait(60)
        server.start()
    restore.wait(150)

    reader = Agent(workspace)
    reader.run_source(open_source, timeout=150)
    status, message = reader.try_source("lock = file.lock()", timeout=150)
    if "Input/output error" in str(message):
        server.run_command(*arguments, check=True, timeout=150)
        status, message = reader.try_source("lock = file.lock()", timeout=150)
    read_source = f"b''.join(file.read(index << 20, 1) for index in range({MIB_COUNT}))"
    actual = reader.run_source(read_source) if status == "ok" else f"{status}: {message}"
    return actual == b"o" * MIB_COUNT, "the old version, after EIO until it is complete", actual


run_scenario(check_restore)
