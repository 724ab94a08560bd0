#!/usr/bin/env python3
"""One chmod builds every path of the file, so its memory is the link count times the path length.

An ordinary user nests 600 directories with 255-byte names, gives a file there 30,000 links, and
changes its mode. The server's data segment is limited to 3 GiB. The control creates the links in a
top-level directory.
"""

import time

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status
import wire_format as wire

LINK = 11
DEPTH, LINK_COUNT, BATCH_SIZE = 600, 30_000, 12
MAX_GROWTH_MIB = 512


def check_chmod() -> tuple[bool, str, str]:
    expected = f"the server keeps running, and its peak memory grows by under {MAX_GROWTH_MIB} MiB"
    with Server() as server:
        client = server.connect_client()
        file = client.open_file(b"ledger", create=True)
        handles = [client.call([wire.PUTROOTFH, wire.GETFH]).results[wire.Opcode.GETFH]]
        for _ in range(DEPTH):
            reply = client.call(
                [wire.build_putfh(handles[-1]), wire.build_mkdir(b"d" * 255, 0o755), wire.GETFH]
            )
            if reply.status != wire.Status.OK:
                break  # A limit on the depth is a correct answer.
            handles.append(reply.results[wire.Opcode.GETFH])
        prefix = [
            wire.build_putfh(file.handle),
            wire.SAVEFH,
            wire.build_putfh(handles[1 if IS_CONTROL else -1]),
        ]
        for start in range(0, LINK_COUNT, BATCH_SIZE):
            links = [
                wire.Operation(
                    LINK, wire.pack_opaque(b"%d" % index), lambda reader: reader.read_fixed(20)
                )
                for index in range(start, start + BATCH_SIZE)
            ]
            if client.call(prefix + links).status != wire.Status.OK:
                break
        initial_mib = server.get_memory_mib()
        try:
            expect_status(
                file.call(
                    wire.build_setattr(file.stateid, {wire.ATTR_MODE: wire.pack_uint32(0o600)})
                ),
                "SETATTR",
            )
        except ConnectionError:
            time.sleep(2)
        if not server.is_running():
            return (
                False,
                expected,
                (
                    f"peak memory before the chmod was {initial_mib} MiB; the server ended with "
                    f"status {server.process.returncode}: {server.read_log_tail(95)!r}"
                ),
            )
        growth_mib = server.get_memory_mib() - initial_mib
        return growth_mib < MAX_GROWTH_MIB, expected, f"peak memory grew by {growth_mib} MiB"


run_scenario(check_chmod)
