#!/usr/bin/env python3
"""One host fills max_clients, which evicts a sleeping client's lock and refuses newcomers.

The other host is 127.0.0.2, and max_clients is 64. The control creates 32 client IDs.
"""

import contextlib
import socket
import time

from harness import IS_CONTROL, Server, run_scenario
import nfs_client
import wire_format as wire

LEASE_SECONDS = 2


def open_ledger(server: Server) -> nfs_client.OpenFile:
    client = nfs_client.Client(server.port, LEASE_SECONDS)
    client.establish_session()
    client.complete_reclaim()
    return client.open_file(b"ledger", create=True)


def check_table() -> tuple[bool, str, str]:
    with Server(
        "--log-size-mib", "32", "--max-clients", "64", lease_seconds=LEASE_SECONDS
    ) as server:
        file = open_ledger(server)
        file.acquire_lock(wire.ByteRange(0, 4096))
        file.client.stop_renewing()
        time.sleep(LEASE_SECONDS + 1)
        create_connection = socket.create_connection
        socket.create_connection = lambda address, timeout: create_connection(
            address, timeout, ("127.0.0.2", 0)
        )
        with contextlib.suppress(nfs_client.UnexpectedStatus):
            for _ in range(32 if IS_CONTROL else 64):
                open_ledger(server)
        socket.create_connection = create_connection
        status = file.call(wire.build_write(file.lock_stateid, 0, b"posted")).status
        try:
            open_ledger(server)
            outcome = "OK"
        except nfs_client.UnexpectedStatus as error:
            outcome = str(error)
        expected = "sleeping client's WRITE: OK; new client: OK"
        actual = f"sleeping client's WRITE: {wire.format_status(status)}; new client: {outcome}"
        return actual == expected, expected, actual


run_scenario(check_table)
