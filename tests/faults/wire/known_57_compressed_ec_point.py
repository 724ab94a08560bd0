#!/usr/bin/env python3
"""A client certificate with a compressed EC point is refused.

The control's certificate has an uncompressed point.
"""

import subprocess

from harness import IS_CONTROL, Server, run_scenario
from tls_support import create_certificate, create_tls_config, start_tls_proxy
import wire_format as wire


def try_connection() -> str:
    server = Server("--log-size-mib", "32")
    server.write_config(create_tls_config(server.directory))
    point_format = "uncompressed" if IS_CONTROL else "compressed"
    subprocess.run(
        (
            f"openssl ecparam -name prime256v1 -genkey | openssl ec -conv_form {point_format} -out"
            " point.key"
        ),
        shell=True,
        cwd=server.directory,
        check=True,
        capture_output=True,
    )
    create_certificate(server.directory, "desktop", "-key point.key")
    with server:
        try:
            server.connect_client(port=start_tls_proxy(server.directory, "desktop", server.port))
            return "accepted"
        except (ConnectionError, wire.RpcError):
            return "refused"


def check_certificate() -> tuple[bool, str, str]:
    result = try_connection()
    return result == "accepted", "accepted", result


run_scenario(check_certificate)
