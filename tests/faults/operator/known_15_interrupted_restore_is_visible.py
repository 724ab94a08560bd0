#!/usr/bin/env python3
"""After an interrupted live restore, a client that locks the file reads a mixture of both versions.

The restore is killed; with --crash, the server too. --control does not interrupt the restore.
With --unlocked the reader takes no lock. With --concurrent it reads while the restore is stopped.
"""
import signal
import sys

from operator_harness import Agent, IS_CONTROL, Server, run_scenario
from stopped_command import start_stopped_command

MIB_COUNT = 6


def check_restore(workspace):
    options = [] if "--concurrent" in sys.argv else ["--lease-seconds", "5"]
    server = Server(workspace, options=options).start()
    agent = Agent(workspace)
    agent.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'c+')")
    fill_source = f"for index in range({MIB_COUNT}): file.write(index << 20, %r * (1 << 20))"
    agent.run_source(fill_source % b"o")
    backup_path = workspace.get_path("old.rangefs")
    server.run_command("backup", backup_path, check=True)
    agent.run_source(fill_source % b"n")
    arguments = ["restore", backup_path, "--path", "/ledger"]
    restore = start_stopped_command(
        workspace, [*arguments, "--data-dir", server.data_directory], STOP_AT_READ="1"
    )
    read_source = f"file.read(0, {MIB_COUNT} << 20)[:: 1 << 20]"
    expected = b"o" * MIB_COUNT
    if "--concurrent" in sys.argv and not IS_CONTROL:
        result = agent.try_source(read_source, timeout=1)
        restore.send_signal(signal.SIGCONT)
        if result[0] == "timeout":
            result = agent.receive_result(100)
        return result == ("ok", expected), expected, result
    restore.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    restore.wait(60)
    if "--crash" in sys.argv:
        server.stop(signal.SIGKILL)
        server.start()

    if "--unlocked" in sys.argv:
        status, data = agent.try_source(read_source)
        return status != "ok" or len(set(data)) == 1, "one version, or an error", data
    status, message = agent.try_source("lock = file.lock()", timeout=100)
    if "Input/output error" in str(message):
        server.run_command(*arguments, check=True)
        status, message = agent.try_source("lock = file.lock()", timeout=100)
    actual = agent.run_source(read_source) if status == "ok" else f"{status}: {message}"
    return actual == expected, f"{expected}, after EIO until the restore is repeated", actual


run_scenario(check_restore)
