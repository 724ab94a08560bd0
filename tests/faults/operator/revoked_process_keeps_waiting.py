#!/usr/bin/env python3
"""`revoke --pid` reports success, but the process's blocked F_SETLKW does not fail with EIO.

A job holds one record and waits for another. It cannot exit, so its mount stays fenced, and every
other program's changes fail. --control makes the second lock call after the revocation.
"""
from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until, write_file

LEASE_SECONDS = 4


def check_waiter(workspace):
    server = Server(workspace, options=["--lease-seconds", str(LEASE_SECONDS)]).start()
    holder, job, bystander = Agent(workspace), Agent(workspace), Agent(workspace)
    mountpoint = workspace.start_mount(server.address)
    for name in ("held", "awaited"):
        write_file(f"{mountpoint}/{name}", b"record")
    holder.run_source(
        f"file = rangefs.Client('{server.address}').open('/awaited', 'r+'); lock = file.lock(0, 6)"
    )
    job.run_source(
        f"held, awaited = [open(f'{mountpoint}/{{name}}', 'r+b') for name in ('held', 'awaited')];"
        "fcntl.lockf(held, fcntl.LOCK_EX, 6)"
    )
    lock_source = "fcntl.lockf(awaited, fcntl.LOCK_EX, 6)"
    if not IS_CONTROL:
        job.send_source(lock_source)
        wait_until(lambda: server.call_admin("locks")["waiters"], description="the job waits")
    clients = server.call_admin("clients")["clients"]
    (client_id,) = [row["client_id"] for row in clients if row["client_owner"].startswith("mount")]
    server.run_command("admin", "revoke", client_id, "--pid", job.process.pid, check=True)
    if IS_CONTROL:
        job.send_source(lock_source)
    timeout = 2 * LEASE_SECONDS
    status, text = job.receive_result(timeout)
    waiter_count = len(server.call_admin("locks")["waiters"])
    if status != "timeout":
        job.kill_process()
    _, other_text = bystander.try_source(f"open('{mountpoint}/other', 'wb').close()")
    return (
        status == "OSError" and "Errno 5" in text,
        f"the revoked process's lock call fails with EIO within {timeout} s",
        f"{status=} {text=} {waiter_count=}, another program's creation: {other_text}",
    )


run_scenario(check_waiter)
