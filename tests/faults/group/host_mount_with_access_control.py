#!/usr/bin/env python3
"""With `require_tls` or client rules, the mount of `serve --mount` loses its locks at a failover.

The mount reaches another member over TCP without a certificate, and without its exemption from the
rules. The default is `require_tls`; --rules uses one rule by certificate instead.
--control offers TLS without either. --default-lease uses lease_seconds=90 instead of 10.
"""

import subprocess
import sys

from group_harness import IS_CONTROL, get_address, poll_until, rangefs, run_scenario
from host_mount_holder import LEASE_SECONDS, check_lock_is_held, create_mountpoint, start_holder


def create_certificate(directory, name, *options):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 365"
    command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem"
    if name != "ca":
        command += " -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
    subprocess.run(
        [*command.split(), *options], cwd=directory, check=True, capture_output=True, timeout=20
    )


def run_test(group):
    directory = group.directory
    names = ",".join(f"IP:{get_address(name)}" for name in "abc")
    create_certificate(directory, "ca")
    create_certificate(directory, "server", "-addext", f"subjectAltName={names}")
    create_certificate(directory, "desktop")
    settings = "tls_certificate = 'server.pem'\ntls_key = 'server.key'\ntls_ca = 'ca.pem'\n"
    if not IS_CONTROL:
        rule = "[[client]]\ncertificate = 'CN=desktop'\n"
        settings += rule if "--rules" in sys.argv else "require_tls = true\n"
    (directory / "rangefs.toml").write_text(settings)

    mountpoint = create_mountpoint(group)
    group.write_config("abc")
    group.start_etcd()
    group.serve_options = [f"--lease-seconds={LEASE_SECONDS}", f"--config={directory}/rangefs.toml"]
    group.start_members("bc")
    group.serve_options.append(f"--mount={mountpoint}")
    group.start_members("a")
    if poll_until(group.processes["a"].poll, 2) and group.processes["b"].poll() is None:
        return True, "a refusal or a held lock", group.read_log("a").splitlines()[-1]
    group.move_primary("a")
    holder = start_holder(group, mountpoint)
    group.move_primary("b")
    tls = rangefs.TlsOptions(
        *(str(directory / name) for name in ("ca.pem", "desktop.pem", "desktop.key"))
    )
    return check_lock_is_held(group, holder, tls=tls)


run_scenario(run_test, 300)
