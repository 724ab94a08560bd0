#!/usr/bin/env python3
"""With certificates for host names, as in docs/security.md, other groups' volumes hang.

Every member has a host name in its group file and in its certificate. A referral has numeric
addresses only, which no certificate names. With --control the certificate lists those too.
Names come only from a private hosts file in this mount namespace.
"""

import signal
import subprocess

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 20


def create_certificate(directory, name, *arguments):
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 365".split()
    )
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *arguments]
    subprocess.run(command, cwd=directory, check=True, capture_output=True, timeout=20)


def check_referral(cluster):
    directory = cluster.directory
    names = {
        member: f"{group.name}-{member.name}"
        for group in cluster.groups.values()
        for member in group.members
    }
    (directory / "hosts").write_text(
        "".join(f"{member.host} {name}\n" for member, name in names.items())
    )
    (directory / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
    for name in ("nsswitch.conf", "hosts"):
        subprocess.run(
            ["mount", "--bind", directory / name, f"/etc/{name}"], check=True, timeout=10
        )
    alternative_names = [f"DNS:{name}" for name in names.values()]
    alternative_names += [f"IP:{member.host}" for member in names if IS_CONTROL]
    leaf = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE".split()
    create_certificate(directory, "ca")
    create_certificate(
        directory, "server", *leaf, "-addext", "subjectAltName=" + ",".join(alternative_names)
    )
    create_certificate(directory, "desktop", *leaf)
    for group in cluster.groups.values():
        group.stop_members(signal.SIGTERM)
        for member in group.members:
            group.config_path.write_text(
                group.config_path.read_text().replace(f'"{member.host}"', f'"{names[member]}"')
            )
            member.extra_arguments = [
                "--require-tls",
                f"--tls-certificate={directory}/server.pem",
                f"--tls-key={directory}/server.key",
                f"--tls-ca={directory}/ca.pem",
            ]
        group.start_members()
        group.wait_for_primary()
    cluster.add_volume("/east", "east")

    program = cluster.start_agent("program")
    program.run_source(f"os.chdir('{directory}')")
    program.run_source(
        "tls = rangefs.TlsOptions(ca_file='ca.pem', certificate_file='desktop.pem',"
        " key_file='desktop.key')"
    )
    program.run_source("client = rangefs.Client(['main-a', 'main-b', 'main-c'], tls=tls)")
    print("in the root group:", program.try_source("client.open('/ledger', 'c+') and 'opened'"))
    print(
        "directly in group east:",
        program.try_source(
            "rangefs.Client(['east-a', 'east-b', 'east-c'], tls=tls).open('/east/ledger',"
            " 'c+').close() or 'opened'"
        ),
    )
    actual = program.try_source("client.open('/east/ledger', 'c+') and 'opened'", TIMEOUT_SECONDS)
    return (
        not actual.startswith("no result"),
        f"'opened', or an error, within {TIMEOUT_SECONDS} s",
        actual,
    )


run_scenario(check_referral, ["main", "east"])
