#!/usr/bin/env python3
"""While audit.log is blocked, changes must wait before the audit queue overflows.

audit.log is a FIFO without a reader. A client changes a mode more often than the queue has entries.
The control stops after a few changes.
"""

import os

from harness import IS_CONTROL, Server, run_scenario
import nfs_client
import wire_format as wire

nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 65536, 1024, 16)


def check_backlog() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "64", parent_directory="/dev/shm") as server:
        os.mkfifo(server.directory / "fifo")
        os.rename(server.directory / "fifo", server.data_directory / "audit.log")
        client = server.connect_client()
        file = client.open_file(b"ledger", create=True)
        changes = 500 * [
            wire.build_setattr(file.stateid, {wire.ATTR_MODE: wire.pack_uint32(mode)})
            for mode in (0o600, 0o640)
        ]
        for _ in range(1 if IS_CONTROL else 260):
            status = client.call_once([wire.build_putfh(file.handle), *changes]).status
            if status != wire.Status.OK:
                break
        expected, actual = "OK" if IS_CONTROL else "DELAY", wire.format_status(status)
        return actual == expected, expected, actual


run_scenario(check_backlog)
