"""Issues certificates whose validity is given in seconds, in a cluster's directory."""

import subprocess
import time

DAY_SECONDS = 86400
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
MEMBER_SETTINGS = """require_tls = true
tls_certificate = "../server.pem"
tls_key = "../server.key"
tls_ca = "../authorities.pem"
"""
AUTHORITY_SETTINGS = """[ca]
default_ca = authority
[authority]
database = index.txt
new_certs_dir = .
rand_serial = yes
unique_subject = no
default_md = sha256
policy = policy
copy_extensions = copy
[policy]
commonName = supplied
"""


class Certificates:
    """Has the authorities "ca" and "old-ca", and gives the root group's members TLS settings."""

    def __init__(self, cluster):
        self.directory = cluster.directory
        (self.directory / "ca.cnf").write_text(AUTHORITY_SETTINGS)
        (self.directory / "index.txt").touch()
        for name in ("ca", "old-ca"):
            self.run_openssl(
                f"req -x509 {NEW_KEY} -subj /CN={name} -keyout {name}.key -out {name}.pem"
            )
        self.trust_authorities("ca", "old-ca")
        names = ",".join(f"IP:{member.host}" for member in cluster.root.members)
        self.server_options = f"-subj /CN=files -addext subjectAltName={names}"
        self.issue_certificate("server", self.server_options)
        for member in cluster.root.members:
            member.settings_path.write_text(MEMBER_SETTINGS)

    def run_openssl(self, arguments):
        command = ["openssl", *arguments.split()]
        subprocess.run(command, cwd=self.directory, check=True, capture_output=True)

    def issue_certificate(self, name, options, authority="ca", validity_seconds=DAY_SECONDS):
        end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_seconds))
        self.run_openssl(f"req -new {NEW_KEY} -keyout {name}.key -out {name}.csr {options}")
        self.run_openssl(
            f"ca -batch -notext -config ca.cnf -cert {authority}.pem -keyfile {authority}.key"
            f" -enddate {end_date} -in {name}.csr -out {name}.pem"
        )

    def trust_authorities(self, *names):
        text = "".join((self.directory / f"{name}.pem").read_text() for name in names)
        (self.directory / "authorities.pem").write_text(text)

    def list_client_paths(self, name):
        """The arguments of `rangefs.TlsOptions` for the certificate `name`."""
        return [str(self.directory / path) for path in ("ca.pem", f"{name}.pem", f"{name}.key")]
