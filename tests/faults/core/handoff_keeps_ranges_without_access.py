#!/usr/bin/env python3
"""A handoff loses a reader's lock if its client took an exclusive one just before a revocation.

The client has closed its writable File by then. With --control that earlier lock is shared.
"""

import json

import harness


def check_handoff(environment, is_control):
    environment.start_server()
    holder, visitor = environment.start_client("holder"), environment.start_client("visitor")
    holder.run_source("writer = client.open('ledger', 'c+'); reader = client.open('ledger', 'r')")
    listing = json.loads(environment.run_admin("--json", "clients").stdout)
    client_id = next(entry["client_id"] for entry in listing["clients"] if "holder" in str(entry))
    holder.run_source(f"writer.lock(0, 1, shared={is_control}).release(); writer.close()")
    environment.run_admin("revoke", str(client_id)).check_returncode()

    def is_delegated():
        holder.run_source("reader.lock(0, 1, shared=True).release()")
        return holder.run_source("reader.is_delegated")

    holder.run_source("client.list_directory()")
    harness.wait_until(is_delegated, 30, "a new delegation")
    # Only a busy client keeps ranges in a handoff.
    holder.run_source("for _ in range(300): reader.lock(0, 1, shared=True).release()")
    holder.run_source("lock = reader.lock(0, 1, shared=True)")
    error = visitor.try_command("lock = client.open('ledger').lock(0, 1, timeout=0)")["error"]
    is_lost = holder.try_command("lock.release()")["error"] is not None
    return (
        "LockConflictError" in (error or "") and not is_lost,
        "a conflict, and the holder keeps its lock",
        f"{error or 'granted'}; is_lost={is_lost}",
    )


harness.run_scenario(check_handoff)
