#!/usr/bin/env python3
"""Without TLS, another host can claim a recorded client's owner and user after a server restart.

It ends that client's grace period, and so its lock. The control uses a different owner string.
"""

import contextlib
import socket

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import Client, UnexpectedStatus
import wire_format as wire

OWNER = b"Linux NFSv4.2 desktop-17"


def check_grace() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        holder = server.connect_client(0, OWNER)
        holder.open_file(b"ledger", create=True).acquire_lock(wire.ByteRange(0, 4096))
        holder.stop_renewing()
        server.kill()
        server.start()
        connect = socket.create_connection
        socket.create_connection = lambda peer, timeout: connect(peer, timeout, ("127.0.0.2", 0))
        with contextlib.suppress(UnexpectedStatus, TimeoutError):
            other = Client(server.port, 0.5)  # Retries NFS4ERR_DELAY for 3 s.
            other._owner = b"Linux NFSv4.2 guest" if IS_CONTROL else OWNER
            other.establish_session()
            other.complete_reclaim()
        report = server.run_admin("grace", "--json").stdout
        return "desktop-17" in report, "the server still waits for desktop-17", report


run_scenario(check_grace)
