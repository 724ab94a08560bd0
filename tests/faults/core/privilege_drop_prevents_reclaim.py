#!/usr/bin/env python3
"""A program on the server host that drops its privileges after connecting hangs after a restart.

It also loses its lock, and gets no error. Requires root. With --control it keeps its user ID.
With --require-lock an error does not suffice: it must keep its lock, and its write must succeed.
"""

import signal
import sys

import harness

LEASE_SECONDS = 4
TIMEOUT_SECONDS = 20


def check_reclaim(environment, is_control):
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+', permissions=0o666); lock = file.lock()")
    if not is_control:
        holder.run_source("os.setuid(65534)")
    holder.run_source("file.write(0, b'before')")
    environment.stop_server(signal.SIGTERM)
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    holder.send_source("file.write(0, b'after')")
    write = holder.receive_reply(TIMEOUT_SECONDS)
    lock = environment.start_client("other").try_command("client.open('ledger').lock(timeout=1)")
    if "--require-lock" in sys.argv:
        is_written = write is not None and not write["error"]
        return (
            bool(lock["error"]) and is_written,
            "another client's lock conflicts, and the write succeeds",
            f"{lock['error'] or 'granted'}; write: {write}",
        )
    outcome = (
        f"no result in {TIMEOUT_SECONDS} s" if write is None else write["error"] or "succeeded"
    )
    return (
        write is not None,
        "the write succeeds after a reclaim, or fails with an error",
        f"write: {outcome}; another client's lock: {lock['error'] or 'granted'}",
    )


harness.run_scenario(check_reclaim)
