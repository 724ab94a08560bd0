#!/usr/bin/env python3
"""`admin revoke` succeeds; after a restart, the revoked client reclaims its lock and writes.

The holder is an idle library program, and all settings are defaults. With --group, the trigger is
`admin switchover` in a replica group instead of the restart. --control leaves the trigger out.
"""
import sys
import time

from operator_harness import Agent, Group, IS_CONTROL, Server, run_scenario


def check_revocation(workspace):
    group = Group(workspace).start() if "--group" in sys.argv else None
    server = group.wait_in_sync() if group else Server(workspace).start()
    addresses = (group or server).address.split(",")
    holder, reader = Agent(workspace), Agent(workspace)
    holder.run_source(
        f"client = rangefs.Client({addresses}); file = client.open('/ledger', 'c+');"
        "lock = file.lock(0, 4096); file.write(0, b'before')"
    )
    (client,) = server.call_admin("clients")["clients"]
    print(server.run_command("admin", "revoke", client["client_id"], check=True).stdout)
    print("states after revoke:", [row["state"] for row in server.call_admin("clients")["clients"]])
    time.sleep(1 if not group else 0)
    if not IS_CONTROL and group:
        server.run_command("admin", "switchover", check=True)
        server = group.wait_in_sync()
    elif not IS_CONTROL:
        server.stop()
        server.start()
    time.sleep(2)
    print("states now:", [row["state"] for row in server.call_admin("clients")["clients"]])
    write_status, _ = holder.try_source("file.write(0, b'after!')")
    reader.run_source(f"client = rangefs.Client({addresses}); file = client.open('/ledger', 'r+')")
    lock_status, _ = reader.try_source("lock = file.lock(0, 4096, timeout=3)")
    _, data = reader.try_source("file.read(0, 6)", timeout=100)
    return (
        write_status == "LockLostError" and data == b"before",
        "the revoked client's write: LockLostError; file: b'before'",
        (
            f"the revoked client's write: {write_status}; file: {data}; another client's lock:"
            f" {lock_status}"
        ),
    )


run_scenario(check_revocation)
