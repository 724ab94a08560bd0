#!/usr/bin/env python3
"""A kernel client reclaims the lock that an earlier release recorded, twice in a row.

Releases before 0.4.0 stored no verifier in its recovery record. Until the first reclaim, another
client must not get the lock.
"""

import sys
from pathlib import Path

from harness import Server, run_scenario
from nfs_client import Client, expect_status
import wire_format as wire

sys.path.append(str(Path(__file__).parents[2] / "upgrade"))
import release_fixtures  # noqa: E402

RECORD = wire.ByteRange(0, 4096)


def reclaim_lock(server: Server) -> str:
    kernel = Client(server.port, server.lease_seconds)
    uid = release_fixtures.KERNEL_CLIENT_UID
    kernel.credentials = wire.Credentials(uid, uid)
    kernel._owner = release_fixtures.KERNEL_CLIENT_OWNER
    kernel._verifier = release_fixtures.KERNEL_CLIENT_VERIFIER
    kernel.establish_session()
    lookup = kernel.call([wire.PUTROOTFH, wire.build_lookup(b"ledger"), wire.GETFH])
    handle = expect_status(lookup, "LOOKUP").results[wire.Opcode.GETFH]
    file = kernel.adopt_open(expect_status(kernel.reclaim_open(handle), "reclaim"))
    status = file.request_lock(RECORD, reclaim=True).status
    kernel.complete_reclaim()
    kernel.disconnect()
    return wire.format_status(status)


def check_release(release: str) -> list[str]:
    server = Server()
    release_fixtures.extract_store(release, "client-records", server.data_directory)
    with server:
        other = server.connect_client(1002)
        reply = other.call_once(other.build_open_request(b"ledger"))
        other.disconnect()
        statuses = [wire.format_status(reply.status), reclaim_lock(server)]
        server.kill()
        server.start()
        return [*statuses, reclaim_lock(server)]


def check_reclaims() -> tuple[bool, str, str]:
    expected = dict.fromkeys(release_fixtures.RELEASES, ["GRACE", "OK", "OK"])
    actual = {release: check_release(release) for release in expected}
    return actual == expected, str(expected), str(actual)


run_scenario(check_reclaims)
