#!/usr/bin/env python3
"""The audit event for a connection with a revoked certificate has no subject.

The control refuses the same certificate with a client rule instead of the revocation list.
"""

import subprocess

from harness import IS_CONTROL, Server, run_scenario, poll_until
from tls_support import create_certificate, create_tls_config, start_tls_proxy
import wire_format as wire

AUTHORITY_CONFIG = (
    "[ca]\ndefault_ca=main\n[main]\ndatabase=index\ncertificate=ca.pem\nprivate_key=ca.key\n"
    "default_md=sha256\ndefault_crl_days=30\n"
)


def check_audit_event() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32")
    server.write_config(
        create_tls_config(server.directory)
        + ('[[client]]\ncertificate = "CN=other"\n' if IS_CONTROL else 'tls_crl = "crl.pem"\n')
    )
    create_certificate(server.directory, "laptop-3")
    (server.directory / "ca.cnf").write_text(AUTHORITY_CONFIG)
    (server.directory / "index").touch()
    for arguments in ("-revoke laptop-3.pem", "-gencrl -out crl.pem"):
        subprocess.run(
            f"openssl ca -config ca.cnf {arguments}".split(),
            cwd=server.directory,
            check=True,
            capture_output=True,
        )
    with server:
        try:
            server.connect_client(port=start_tls_proxy(server.directory, "laptop-3", server.port))
            return False, "the connection is refused", "the connection is accepted"
        except (ConnectionError, wire.RpcError):
            pass
        poll_until(server.read_audit_events, 5)
        events = [
            {key: event.get(key) for key in ("reason", "certificate")}
            for event in server.read_audit_events()
        ]
        return (
            "CN=laptop-3" in str(events),
            "an access_refused event that names CN=laptop-3",
            str(events),
        )


run_scenario(check_audit_event)
