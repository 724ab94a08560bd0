#!/usr/bin/env python3
"""Revoking an authority that is not in tls_ca does not end the trust in a listed one below it.

The server must refuse to start without that certificate, which is then appended to tls_crl.
The control lists the revoked authority too.
"""

import subprocess

from harness import IS_CONTROL, Server, run_scenario
from tls_support import EC_KEY, create_tls_config, start_tls_proxy
import wire_format as wire

COMMANDS = f"""
issue() {{
  openssl req -x509 {EC_KEY} -noenc -subj /CN=$1 -keyout $1.key -out $1.pem -CA $2.pem -CAkey $2.key
}}
issue middle ca; issue issuing middle; issue laptop issuing
printf '[ca]\ndefault_ca=main\n[main]\ndatabase=index\ndefault_md=sha256\n' > ca.cnf; touch index
openssl ca -config ca.cnf -cert ca.pem -keyfile ca.key -revoke middle.pem
openssl ca -config ca.cnf -cert ca.pem -keyfile ca.key -gencrl -crldays 30 -out crl.pem
cat issuing.pem {"middle.pem" if IS_CONTROL else ""} >> ca.pem
"""


def check_revocation() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32")
    server.write_config(create_tls_config(server.directory) + 'tls_crl = "crl.pem"\n')
    subprocess.run(["sh", "-ec", COMMANDS], cwd=server.directory, check=True, capture_output=True)
    if not IS_CONTROL:
        try:
            server.start()
        except RuntimeError as error:
            if "append the certificate of CN=middle" not in str(error):
                raise
            with open(server.directory / "crl.pem", "a") as lists:
                lists.write((server.directory / "middle.pem").read_text())
        server.kill()
    with server:
        try:
            server.connect_client(port=start_tls_proxy(server.directory, "laptop", server.port))
        except (ConnectionError, wire.RpcError):
            return True, "refused", "refused"
        return False, "refused", "accepted"


run_scenario(check_revocation)
