#!/usr/bin/env python3
"""Without TLS, a read-only client at another address evicts a client by its owner string.

The control uses a different owner string.
"""

import contextlib
import socket

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import UnexpectedStatus
import wire_format as wire

OWNER = b"Linux NFSv4.2 desktop-17"
RECORD = wire.ByteRange(0, 4096)
RULES = (
    '[[client]]\nnetwork = "127.0.0.2"\nread_only_paths = "/templates"\n[[client]]\nnetwork ='
    ' "127.0.0.1"\n'
)


def check_lock() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", config=RULES) as server:
        server.connect_client(0, OWNER).open_file(b"ledger", create=True).acquire_lock(RECORD)
        file = server.connect_client(1001).open_file(b"ledger")
        create_connection = socket.create_connection
        socket.create_connection = lambda address, timeout: create_connection(
            address, timeout, ("127.0.0.2", 0)
        )
        with contextlib.suppress(UnexpectedStatus):
            server.connect_client(0, b"Linux NFSv4.2 guest" if IS_CONTROL else OWNER)
        status = file.request_lock(RECORD).status
        return (
            status == wire.Status.DENIED,
            "conflicting LOCK: DENIED",
            f"conflicting LOCK: {wire.format_status(status)}",
        )


run_scenario(check_lock)
