"""Certificates, and a local proxy that carries a cleartext client's connections over RPC-with-TLS.
"""

from __future__ import annotations

import contextlib
import select
import socket
import ssl
import subprocess
import threading
from pathlib import Path

import nfs_client
import wire_format as wire

EC_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256"
AUTH_TLS = 7


def create_certificate(
    directory: Path, name: str, key_options: str = EC_KEY, subject: str | None = None
) -> None:
    """Writes NAME.pem and NAME.key. The name "ca" creates the authority that signs all others."""
    command = f"openssl req -x509 {key_options} -noenc -days 365".split()
    command += ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
    command += ["-subj", subject or f"/CN={name}"]
    if name != "ca":
        command += "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE".split()
    if name == "server":
        command += ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def create_tls_config(directory: Path) -> str:
    """Creates the authority and the server's certificate beside the settings file."""
    create_certificate(directory, "ca")
    create_certificate(directory, "server")
    return (
        'require_tls = true\ntls_certificate = "server.pem"\ntls_key = "server.key"\ntls_ca ='
        ' "ca.pem"\n'
    )


def start_tls_proxy(directory: Path, name: str, server_port: int) -> int:
    """Returns a loopback port whose connections reach the server with the certificate `name`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_ciphers("DEFAULT:@SECLEVEL=1")
    context.set_alpn_protocols(["sunrpc"])
    context.load_verify_locations(directory / "ca.pem")
    context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
    listener = socket.create_server(("127.0.0.1", 0))

    def relay_connection(client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(
            ("127.0.0.1", server_port)
        ) as stream:
            stream.sendall(
                wire.pack_record(
                    wire.pack_uint32(1, 0, 2, wire.NFS_PROGRAM, 4, 0, AUTH_TLS, 0, 0, 0)
                )
            )
            nfs_client.receive_record(stream)
            with context.wrap_socket(stream, server_hostname="127.0.0.1") as server:
                while True:
                    for source in select.select([client, server], [], [])[0]:
                        if not (data := source.recv(65536)):
                            return
                        (server if source is client else client).sendall(data)

    def accept_connections() -> None:
        while True:
            threading.Thread(
                target=relay_connection, args=(listener.accept()[0],), daemon=True
            ).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]
