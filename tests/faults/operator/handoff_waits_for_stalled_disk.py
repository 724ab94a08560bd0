#!/usr/bin/env python3
"""A handoff waits for a stalled disk, or its lock is lost in the kill that follows, or another file
then waits for the stopped clerk.

--control does not stall the disk.
"""
import os
import signal
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, write_file


def check_handoff(workspace):
    shim, stall_file = workspace.get_path("stalled_sync.so"), workspace.get_path("stall")
    source = os.path.join(os.path.dirname(__file__), "stalled_sync.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, source], check=True)
    server = Server(workspace).start(env=dict(os.environ, LD_PRELOAD=shim, STALL_FILE=stall_file))
    desktop, clerk, writer, user = agents = [Agent(workspace) for _ in range(4)]
    for agent in agents:
        agent.run_source(f"client = rangefs.Client('{server.address}')")
    desktop.run_source(
        "files = [client.open(path, 'c+') for path in ('/first', '/ledger', '/other')];"
        "locks = [file.lock(0, 1) for file in files]"
    )
    writer.run_source("file = client.open('/journal', 'c+')")
    clerk.run_source("first = client.open_and_lock('/first', 4096, 1)")
    writer.run_source("file.write(0, b'record')")  # The clerk is now durably a visitor.
    if not IS_CONTROL:
        write_file(stall_file, b"")
    # The log's thread stays in this sync, so the kill loses all later entries.
    writer.try_source("file.write(0, b'record')", timeout=0.2)
    handoff, _ = clerk.try_source("ledger = client.open_and_lock('/ledger', 4096, 1)", timeout=10)

    clerk.process.send_signal(signal.SIGSTOP)
    os.waitpid(clerk.process.pid, os.WUNTRACED)
    server.stop(signal.SIGKILL)
    server.start()
    other, _ = user.try_source("client.open('/other', 'r+').lock(4096, 1, timeout=10)")
    early, _ = desktop.try_source("files[1].lock(4096, 1, timeout=1)")
    clerk.process.send_signal(signal.SIGCONT)
    desktop.run_source("files[1].lock(8192, 1, timeout=20)")
    late, _ = desktop.try_source("files[1].lock(4096, 1, timeout=1)")
    return (
        (handoff, other) == ("ok", "ok") and "ok" not in (early, late),
        "the handoff and the lock in another file succeed; the clerk's lock excludes the desktop",
        f"handoff: {handoff}; other file: {other}; the desktop's locks: {early}, {late}",
    )


run_scenario(check_handoff)
