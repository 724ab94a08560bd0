#!/usr/bin/env python3
"""A write that waits for a recall is applied and acknowledged after `admin revoke` has returned.

With --control the write starts after the revocation.
"""

import json

import harness


def find_client_id(node, name):
    if isinstance(node, dict):
        if any(isinstance(value, str) and value.startswith(name) for value in node.values()):
            return node.get("client_id") or node.get("id")
        node = list(node.values())
    if isinstance(node, list):
        return next(filter(None, (find_client_id(child, name) for child in node)), None)
    return None


def check_revocation(environment, is_control):
    # The default of 1 s would make the order of the steps depend on the host's load.
    environment.start_server("--park-timeout-ms", 10000)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); file.write(0, b'before')")
    writer = environment.start_client("writer")
    writer.run_source("guard = client.open('guard', 'c+'); lock = guard.lock(0, 1)")
    writer.run_source("file = client.open('ledger')")
    listing = json.loads(environment.run_admin("--json", "clients").stdout)
    holder.pause_process()
    if not is_control:
        writer.send_source("file.write(0, b'after!')")
        harness.wait_until(
            lambda: "ledger" in environment.run_admin("waits").stdout, 10, "the parked write"
        )
    environment.run_admin("revoke", str(find_client_id(listing, "writer"))).check_returncode()
    if is_control:
        writer.send_source("file.write(0, b'after!')")
    holder.resume_process()
    reply = writer.receive_reply(15)
    if reply is None:
        raise harness.HarnessError("the write did not return within 15 s")
    data = holder.run_source("file.read(0, 6).decode()")
    return (
        reply["error"] is not None and data == "before",
        "the revoked client's write fails, and the file contains 'before'",
        f"write: {reply['error'] or 'succeeded'}; the file contains {data!r}",
    )


harness.run_scenario(check_revocation)
