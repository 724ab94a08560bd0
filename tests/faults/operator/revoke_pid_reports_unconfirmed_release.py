#!/usr/bin/env python3
"""`revoke --pid` exits with 0 at once although the mount is stopped and has not released a locally
granted lock.

--control mounts without delegations, so that the lock is at the server.
"""
import signal

from operator_harness import Agent, IS_CONTROL, Server, run_scenario


def check_status(workspace):
    server = Server(workspace).start()
    mountpoint = workspace.start_mount(
        server.address, options=["-o", "nodelegations"] if IS_CONTROL else []
    )
    holder = Agent(workspace)
    holder.run_source(
        f"import fcntl; file = open('{mountpoint}/ledger', 'w'); fcntl.lockf(file, fcntl.LOCK_EX,"
        " 4096)"
    )
    (client,) = server.call_admin("clients")["clients"]
    workspace.mount_processes[mountpoint].send_signal(signal.SIGSTOP)
    result = server.run_command(
        "admin", "revoke", client["client_id"], "--pid", holder.process.pid, "--wait-seconds", "3"
    )
    status, _ = Agent(workspace).try_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'r+', timeout=3).lock(0, 4096,"
        " timeout=3)"
    )
    return (
        result.returncode == 1 or status == "ok",
        "status 1, or the lock is free",
        f"status {result.returncode}; another client's lock: {status}",
    )


run_scenario(check_status)
