#!/usr/bin/env python3
"""With require_tls, another certificate can take a recorded client's owner string after a restart.

The recorded client then gets NFS4ERR_CLID_INUSE for the whole grace period and loses its lock. The
other certificate's rule is read-only and excludes the file. The control registers a different owner
string.
"""

import time

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import RETRY_LATER, UnexpectedStatus, expect_status
from tls_support import create_certificate, create_tls_config, start_tls_proxy
import wire_format as wire

LEASE_SECONDS = 5
OWNER = b"Linux NFSv4.2 desktop-17"
RECORD = wire.ByteRange(0, 4096)
RULES = """
[[client]]
certificate = "CN=guest"
read_only_paths = ["/templates"]
map_to_user = 3000

[[client]]
certificate = "CN=desktop-*"
"""


def check_reclaim() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32", lease_seconds=LEASE_SECONDS)
    server.write_config(create_tls_config(server.directory) + RULES)
    ports = {}
    for name in ("desktop-17", "desktop-18", "guest"):
        create_certificate(server.directory, name)
        ports[name] = start_tls_proxy(server.directory, name, server.port)
    with server:
        holder = server.connect_client(0, OWNER, ports["desktop-17"])
        file = holder.open_file(b"ledger", create=True)
        file.acquire_lock(RECORD)
        server.kill()
        server.start()
        try:
            server.connect_client(
                3000, b"Linux NFSv4.2 guest" if IS_CONTROL else OWNER, ports["guest"]
            )
        except UnexpectedStatus:
            pass  # Refusing the other certificate is a correct answer.
        deadline = time.monotonic() + LEASE_SECONDS + 1
        while time.monotonic() < deadline:
            try:
                holder.establish_session()
                file = holder.adopt_open(
                    expect_status(holder.reclaim_open(file.handle), "OPEN reclaim")
                )
                expect_status(file.request_lock(RECORD, reclaim=True), "LOCK reclaim")
                holder.complete_reclaim()
                outcome = "succeeds"
                break
            except UnexpectedStatus as error:
                outcome = f"fails ({error})".replace("status 10017", "CLID_INUSE")
                time.sleep(0.2)
        competitor = server.connect_client(1001, port=ports["desktop-18"])
        status = competitor.open_file(b"ledger").request_lock(RECORD, retry_on=RETRY_LATER).status
        expected = "the holder's reclaim succeeds; a conflicting LOCK gets DENIED"
        actual = (
            f"the holder's reclaim {outcome}; a conflicting LOCK gets {wire.format_status(status)}"
        )
        return actual == expected, expected, actual


run_scenario(check_reclaim)
