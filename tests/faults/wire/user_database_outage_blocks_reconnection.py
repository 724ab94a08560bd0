#!/usr/bin/env python3
"""While getgrouplist blocks, a local user must reconnect, and reload and health must return.

If the user's groups have changed meanwhile, the end of the outage closes its connection.
The control has no outage.
"""

import os
import socket
import subprocess

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import receive_record
import wire_format as wire

SHIM_SOURCE = """
#include <unistd.h>
int getgrouplist(const char* user, gid_t group, gid_t* groups, int* count) {
  while (access(DIRECTORY "/outage", F_OK) == 0) usleep(10000);
  groups[0] = access(DIRECTORY "/changed", F_OK) == 0 ? 500 : group;
  return *count = 1;
}
"""


def send_request(stream: socket.socket) -> None:
    header = wire.pack_call_header(1, wire.Credentials(65534, 65534))
    stream.sendall(wire.pack_record(header + wire.pack_compound([])))
    receive_record(stream)


def connect_as_nobody(port: int) -> socket.socket:
    os.seteuid(65534)
    stream = socket.socket()
    os.seteuid(0)
    stream.settimeout(30)
    stream.connect(("127.0.0.1", port))
    send_request(stream)
    return stream


def check_reconnection() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32")
    shim_path = server.directory / "shim.so"
    command = ["gcc", "-shared", "-fPIC", f'-DDIRECTORY="{server.directory}"', "-x", "c", "-"]
    subprocess.run([*command, "-o", shim_path], input=SHIM_SOURCE.encode(), check=True)
    os.environ["LD_PRELOAD"] = str(shim_path)
    expected = "served during the outage, and closed after it"
    with server, connect_as_nobody(server.port):
        if not IS_CONTROL:
            (server.directory / "outage").touch()
        try:
            server.run_admin("reload").check_returncode()  # The cached groups expire.
            server.run_admin("health")
            stream = connect_as_nobody(server.port)
            (server.directory / "changed").touch()
            server.run_admin("reload").check_returncode()
            (server.directory / "outage").unlink(missing_ok=True)
            return stream.recv(1) == b"", expected, expected
        except (OSError, subprocess.TimeoutExpired) as error:
            return False, expected, repr(error)


run_scenario(check_reconnection)
