#!/usr/bin/env python3
"""One host exhausts the server's memory with the opens of many client IDs, each within its limits.

The server's data segment is limited to 1 GiB. The control has one client ID.
With --expired those clients then go silent, and their state must not keep the host out.
"""

import contextlib
import socket
import sys

from harness import IS_CONTROL, Server, run_scenario, poll_until
import nfs_client
import wire_format as wire

nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 65536, 1024, 16)


def check_memory() -> tuple[bool, str, str]:
    opens = [
        wire.build_open(0, b"%01024d" % index, wire.SHARE_READ, wire.pack_uint32(4))  # CLAIM_FH
        for index in range(500)
    ]
    server = Server("--log-size-mib", "32", memory_limit_mib=1024, parent_directory="/dev/shm")
    if "--expired" in sys.argv:
        server.lease_seconds = 3
        server.write_config("")
    clients = []
    with server:
        with contextlib.suppress(OSError, nfs_client.UnexpectedStatus):
            for index in range(1 if IS_CONTROL else 2000):
                clients.append(server.connect_client())
                file = clients[-1].open_file(b"%d" % index, create=True)
                reply = file.client.call([wire.build_putfh(file.handle), *opens])
                nfs_client.expect_status(reply, "OPEN")
        if poll_until(lambda: not server.is_running(), 5):
            return False, "running", server.read_log_tail(60)
        if "--expired" in sys.argv:
            for client in clients:
                client.disconnect()
            client = server.connect_client()
            request = [wire.build_putfh(file.handle), *opens]
            is_opened = poll_until(lambda: client.call(request).status == wire.Status.OK, 30)
            return is_opened, "is_opened=True", f"{is_opened=}"
        connect = socket.create_connection
        socket.create_connection = lambda peer, timeout: connect(peer, timeout, ("127.0.0.2", 0))
        server.connect_client().open_file(b"other host", create=True)
        return True, "running", "running"


run_scenario(check_memory)
