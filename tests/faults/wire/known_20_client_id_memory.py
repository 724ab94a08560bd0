#!/usr/bin/env python3
"""One host fills the server's memory through the reply caches of many client IDs.

Each of up to 40 client IDs caches 1,024 READ replies of 60 KiB. The server's data segment is
limited to 2 GiB. The control does not ask for the replies to be cached.
"""

import time

from harness import IS_CONTROL, Server, run_scenario
import nfs_client
import wire_format as wire

CLIENT_COUNT, READ_SIZE = 40, 60 << 10
nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 65536, 16, 1024)


def check_memory() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", memory_limit_mib=2048) as server:
        file = server.connect_client().open_file(b"ledger", create=True)
        file.write_data(0, b"x" * READ_SIZE)
        request = [
            wire.build_putfh(file.handle),
            wire.build_read(wire.ANONYMOUS_STATEID, 0, READ_SIZE),
        ]
        try:
            for client_count in range(1, CLIENT_COUNT + 1):
                client = server.connect_client()
                for slot_id in range(1, client.slots.slot_count):
                    slot = nfs_client.SlotUse(client.slots.session.session_id, 1, slot_id)
                    client.call_on_slot(slot, request, cache_reply=not IS_CONTROL)
        except (ConnectionError, nfs_client.UnexpectedStatus):
            time.sleep(2)
        if server.is_running():
            return (
                True,
                "the server keeps running",
                f"it is running, with a peak of {server.get_memory_mib()} MiB",
            )
        return (
            False,
            "the server keeps running",
            (
                f"it ended at client ID {client_count} with status {server.process.returncode}:"
                f" {server.read_log_tail(26)!r}"
            ),
        )


run_scenario(check_memory)
