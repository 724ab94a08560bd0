#!/usr/bin/env python3
"""One host exhausts the server's memory with the opens of many client IDs, each within its limits.

The server's data segment is limited to 1 GiB. The control has one client ID.
"""

import contextlib

from harness import IS_CONTROL, Server, run_scenario, wait_until
import nfs_client
import wire_format as wire

nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 65536, 1024, 16)


def check_memory() -> tuple[bool, str, str]:
    opens = [
        wire.build_open(0, b"%01024d" % index, wire.SHARE_READ, wire.pack_uint32(4))  # CLAIM_FH
        for index in range(500)
    ]
    server = Server("--log-size-mib", "32", memory_limit_mib=1024, parent_directory="/dev/shm")
    with server:
        with contextlib.suppress(OSError, nfs_client.UnexpectedStatus):
            for index in range(1 if IS_CONTROL else 2000):
                file = server.connect_client().open_file(b"%d" % index, create=True)
                reply = file.client.call([wire.build_putfh(file.handle), *opens])
                nfs_client.expect_status(reply, "OPEN")
        has_ended = wait_until(lambda: not server.is_running(), 5)
        return not has_ended, "running", server.read_log_tail(60) if has_ended else "running"


run_scenario(check_memory)
