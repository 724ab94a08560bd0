"""A private user database, and certificates for its users."""

import ctypes
import os
import subprocess

from operator_harness import HarnessError, write_file

CLONE_NEWNS = 0x20000
USER_IDS = {"root": 0, "alice": 3001, "bob": 3002}
TLS_SETTINGS = (
    'require_tls = true\ntls_certificate = "server.pem"\n'
    'tls_key = "server.key"\ntls_ca = "ca.pem"\n'
)


def write_database(workspace, name, lines):
    """Replaces /etc/`name` atomically, so that the server never reads a part of it."""
    path = workspace.get_path(f"{name}.{os.urandom(4).hex()}")
    write_file(path, "".join(lines).encode())
    subprocess.run(["mount", "--bind", path, f"/etc/{name}"], check=True)


def write_users(workspace, *names):
    lines = [f"{name}:x:{USER_IDS[name]}:{USER_IDS[name]}::/:/bin/sh\n" for name in names]
    write_database(workspace, "passwd", lines)


def write_groups(workspace, members_by_gid):
    """Adds these groups to the primary ones."""
    lines = [f"{name}:x:{gid}:\n" for name, gid in USER_IDS.items()]
    lines += [f"group{gid}:x:{gid}:{members}\n" for gid, members in members_by_gid.items()]
    write_database(workspace, "group", lines)


def create_certificate(workspace, name):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 365"
    command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem"
    if name != "ca":
        command += " -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
    if name == "server":
        command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=workspace.directory, check=True, capture_output=True)


def create_accounts(workspace):
    """Returns the server's options for rules that map alice and bob, in a new mount namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise HarnessError(f"unshare(CLONE_NEWNS) failed: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    write_users(workspace, *USER_IDS)
    write_groups(workspace, {})
    for name in ("ca", "server", "alice", "bob"):
        create_certificate(workspace, name)
    rules = "".join(
        f'[[client]]\ncertificate = "CN={user}"\nmap_to_user = "{user}"\n'
        for user in ("alice", "bob")
    )
    # A client whose own rule is refused must not get this one.
    rules += '[[client]]\ncertificate = "*"\n'
    write_file(workspace.get_path("rangefs.toml"), (TLS_SETTINGS + rules).encode())
    return ["--config", workspace.get_path("rangefs.toml")]


def format_connection(workspace, server, user):
    """The source of an expression that connects with the certificate of `user`."""
    paths = [workspace.get_path(name) for name in ("ca.pem", f"{user}.pem", f"{user}.key")]
    return f"rangefs.Client({server.address!r}, tls=rangefs.TlsOptions(*{paths}))"
