#!/usr/bin/env python3
"""A former holder of a delegation rewrites a page with its earlier bytes, and a part is dropped.

A raw client sends what Linux does. With --control the page has bytes that it never had before.
"""

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status

PAGE_SIZE = 4096


def check_rewrite() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--delegate-to-all-clients") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        request = kernel.build_open_request(b"ledger", wire.SHARE_BOTH, create_mode=0o666)
        file = kernel.adopt_open(expect_status(kernel.call(request), "OPEN"))
        file.write_data(0, b"a" * PAGE_SIZE)
        file.acquire_lock(wire.ByteRange(0, 100))
        if file.has_write_delegation:
            file.return_delegation()
        other = server.connect_client(1001).open_file(b"ledger")
        other.write_data(2000, b"bbbb")

        page = (b"c" if IS_CONTROL else b"a") * PAGE_SIZE
        reply = file.call(wire.build_write(file.lock_stateid, 0, page))
        expected = page[:4] if reply.status == wire.Status.OK else b"bbbb"
        actual = other.read_data(2000, 4)
        status = wire.format_status(reply.status)
        return actual == expected, f"{expected} after WRITE returned {status}", str(actual)


run_scenario(check_rewrite)
