#!/usr/bin/env python3
"""A client whose certificate subject changes across a server restart gets NFS4ERR_CLID_INUSE.

Linux then fails the mount permanently (nfs4_handle_reclaim_lease_error), whereas it retries after
NFS4ERR_DELAY. With --control the certificate stays the same.
"""

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import UnexpectedStatus
from tls_support import create_certificate, create_tls_config, start_tls_proxy

TIMEOUT_SECONDS = 60
EXPECTED = "a session"


def check_session() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32", lease_seconds=5)
    server.write_config(create_tls_config(server.directory))
    ports = []
    for name in ("desktop-17", "desktop-17.example"):
        create_certificate(server.directory, name)
        ports.append(start_tls_proxy(server.directory, name, server.port))
    with server:
        client = server.connect_client(0, b"Linux NFSv4.2 desktop-17", ports[0])
        client.open_file(b"ledger", create=True)
        server.kill()
        server.start()
        client.port = ports[0 if IS_CONTROL else 1]
        client.request_timeout = TIMEOUT_SECONDS
        try:
            client.establish_session()
        except UnexpectedStatus as error:
            return False, EXPECTED, str(error)
        return True, EXPECTED, EXPECTED


run_scenario(check_session)
