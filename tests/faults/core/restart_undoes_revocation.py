#!/usr/bin/env python3
"""A server restart undoes a successful `rangefs admin revoke`.

The client is paused when it is revoked. After the restart it reclaims its lock and writes with it.
With --control the server does not restart.
"""

import json
import signal
import time

import harness


def find_client_id(node, name):
    """Searches the JSON output of `admin clients` for the client whose owner starts with `name`."""
    if isinstance(node, dict):
        if any(isinstance(value, str) and value.startswith(name) for value in node.values()):
            return node.get("client_id") or node.get("id")
        node = list(node.values())
    if isinstance(node, list):
        return next(filter(None, (find_client_id(child, name) for child in node)), None)
    return None


def check_revocation(environment, is_control):
    environment.start_server()
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    holder.run_source("file.write(0, b'before')")
    listing = environment.run_admin("--json", "clients").stdout
    client_id = find_client_id(json.loads(listing), "holder")
    if client_id is None:
        raise harness.HarnessError(f"no client named holder in {listing}")
    holder.pause_process()
    revocation = environment.run_admin("revoke", str(client_id))
    print(f"admin revoke: status {revocation.returncode}: {revocation.stdout.strip()}")
    if revocation.returncode != 0:
        raise harness.HarnessError(f"admin revoke failed: {revocation.stderr}")
    time.sleep(2)
    if not is_control:
        environment.stop_server(signal.SIGTERM)
        environment.start_server()
    holder.resume_process()
    write = holder.try_command("file.write(0, b'after!')")
    competitor = environment.start_client("competitor")
    data = competitor.run_source(
        "(file := client.open('ledger')).read(0, 6).decode()", timeout=100
    )
    lock = competitor.try_command("file.lock(0, 4096, timeout=3)")
    return (
        write["error"] is not None and data == "before",
        "the revoked client's write fails, and the file contains 'before'",
        (
            f"write: {write['error'] or 'succeeded'}; the file contains {data!r}; "
            f"competitor's lock: {lock['error'] or 'granted'}"
        ),
    )


harness.run_scenario(check_revocation)
