#!/usr/bin/env python3
"""A restore from a snapshot starts to overwrite files after its command has been terminated.

The restore waits for the recall of a paused client, and has changed nothing. The operator ends the
command. The client continues, and the server restores the file nevertheless.
--control gives the server 5 s to notice the end of the command.
"""
import signal
import time

from operator_harness import Agent, IS_CONTROL, Server, get_program, run_scenario, wait_until


def check_ledger(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'x+');"
        "file.lock().release(); file.write(0, b'sunday')"
    )
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    writer.run_source("file.write(0, b'monday')")
    writer.process.send_signal(signal.SIGSTOP)
    arguments = ["--snapshot", "sunday", "--path", "/ledger", "--data-dir", server.data_directory]
    restore = workspace.start_process([get_program(), "restore", *arguments], "restore.log")
    wait_until(
        lambda: "/ledger" in str(server.call_admin("waits")), description="the restore waits"
    )
    restore.terminate()
    restore.wait(10)
    time.sleep(5 if IS_CONTROL else 0.5)
    writer.process.send_signal(signal.SIGCONT)
    wait_until(
        lambda: "rangefs restore" not in str(server.call_admin("clients")),
        description="the restore ends in the server",
    )
    data = writer.run_source("file.read(0, 100)")
    return data == b"monday", b"monday", data


run_scenario(check_ledger)
