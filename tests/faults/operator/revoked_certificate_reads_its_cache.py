#!/usr/bin/env python3
"""After its certificate is revoked, a client keeps reading and locking a delegated file.

The server closes the client's connection, and each new TLS handshake fails. That does not end the
client's lease. The script waits 10 s for a read to fail or block. With --control the client has no
delegation. With --remove-authority the server stops trusting the certificate's authority instead.
"""

import shutil
import sys
import time

from operator_harness import IS_CONTROL, Agent, run_scenario, write_file
from tls_support import create_authority, issue_certificate, run_openssl, start_tls_server

TIMEOUT_SECONDS = 10
AUTHORITY_SETTINGS = b"[authority]\ndatabase = index.txt\ndefault_md = sha256\n"
CA_COMMAND = "ca -config ca.cnf -name authority -cert ca.pem -keyfile ca.key".split()


def write_revocation_list(workspace):
    run_openssl(workspace, *CA_COMMAND, "-gencrl", "-crldays", "30", "-out", "crl.pem")


def check_revoked_client(workspace):
    create_authority(workspace)
    issue_certificate(workspace, "laptop", "/CN=laptop")
    write_file(workspace.get_path("index.txt"), b"")
    write_file(workspace.get_path("ca.cnf"), AUTHORITY_SETTINGS)
    write_revocation_list(workspace)
    server = start_tls_server(workspace, 'tls_crl = "crl.pem"\n')
    shutil.copy(workspace.get_path("ca.pem"), workspace.get_path("laptop-ca.pem"))
    paths = [workspace.get_path(name) for name in ("laptop-ca.pem", "laptop.pem", "laptop.key")]
    reader = Agent(workspace)
    reader.run_source(
        f"tls = rangefs.TlsOptions(*{paths})\n"
        f"client = rangefs.Client({server.address!r}, tls=tls, delegations={not IS_CONTROL})\n"
        "file = client.open('salaries', 'c+'); file.write(0, b'90000'.ljust(4096))\n"
        "def read_record():\n    with file.lock(0, 4096, timeout=2): return file.read(0, 5)\n"
        "for _ in range(10): read_record()"
    )
    if "--remove-authority" in sys.argv:
        issue_certificate(workspace, "ca", "/CN=other-ca", [])
    else:
        run_openssl(workspace, *CA_COMMAND, "-revoke", "laptop.pem")
    write_revocation_list(workspace)
    server.run_command("admin", "reload", check=True)
    start_time = time.monotonic()
    while (result := reader.try_source("read_record()", 3))[0] == "ok":
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            break
        time.sleep(0.2)
    actual = f"{result} at {time.monotonic() - start_time:.0f} s after the reload"
    return result[0] != "ok", "a locked read fails or waits", actual


run_scenario(check_revoked_client)
