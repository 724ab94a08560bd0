#!/usr/bin/env python3
"""A lock holder cannot reconnect while its host has used up its connections and the reserve.

The holder's connection is reset, and other connections of its host, as of a proxy, take all that
the host may have. The server closes each attempt of the holder, counts that time as silence, and
grants its lock to another client. With --control `max_connections_per_host` has room for all.
"""

import socket
import subprocess

import harness

LEASE_SECONDS = 5
CONNECTION_LIMIT = 8  # Also the size of the reserve.
HOST_LIMIT = 2
# An address of this network namespace. Those of 127.0.0.0/8 have no limit per host.
HOST, PORT = "192.0.2.1", 2050


def check_retention(environment, is_control):
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    environment.start_server(
        f"--listen={HOST}:{PORT}",
        f"--allow-network={HOST}",
        "--trust-allowed-networks",
        "--allow-network=127.0.0.0/8",
        f"--lease-seconds={LEASE_SECONDS}",
        f"--max-connections={CONNECTION_LIMIT}",
        f"--max-connections-per-host={CONNECTION_LIMIT if is_control else HOST_LIMIT}",
    )
    contender = environment.start_client("contender")
    holder = environment.start_client("holder", f"{HOST}:{PORT}")
    holder.run_source("ledger = client.open('ledger', 'c+')")
    holder.run_source("lock = ledger.lock(0, 4096)")

    holder.pause_process()
    subprocess.run(["ss", "-K", "dst", f"{HOST}:{PORT}"], check=True, capture_output=True)
    # The server may not have noticed the reset yet, so there is one connection to spare.
    for _ in range(HOST_LIMIT + CONNECTION_LIMIT + 1):
        environment.stack.enter_context(socket.create_connection((HOST, PORT)))
    holder.resume_process()
    status, message = contender.try_source(
        f"lock = client.open('ledger').lock(0, 4096, timeout={3 * LEASE_SECONDS})"
    )
    if status not in ("ok", "WaitTimeoutError"):
        raise harness.HarnessError(f"the second lock failed: {status}: {message}")
    return status != "ok", "another client's request times out", f"that request gave {status}"


harness.run_scenario(check_retention)
