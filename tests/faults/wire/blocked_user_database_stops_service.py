#!/usr/bin/env python3
"""While getgrouplist blocks for a local user's connections, other clients must be served.

The local user's clients must connect once it returns. The control has no outage.
"""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

from harness import IS_CONTROL, Server, run_scenario, poll_until
from nfs_client import receive_record
import wire_format as wire

CONNECTION_COUNT = 12
SHIM_SOURCE = """
#include <sys/stat.h>
#include <unistd.h>
int getgrouplist(const char* user, gid_t group, gid_t* groups, int* count) {
  mkdir(DIRECTORY "/entered", 0700);
  while (access(DIRECTORY "/recovered", F_OK) != 0) usleep(10000);
  groups[0] = group;
  return *count = 1;
}
"""


def send_as_nobody(port: int) -> socket.socket:
    os.seteuid(65534)
    stream = socket.socket()
    os.seteuid(0)
    stream.settimeout(30)
    stream.connect(("127.0.0.1", port))
    header = wire.pack_call_header(1, wire.Credentials(65534, 65534))
    stream.sendall(2 * wire.pack_record(header + wire.pack_compound([])))
    return stream


def check_service(directory: Path) -> tuple[bool, str, str]:
    shim_path = directory / "shim.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", f'-DDIRECTORY="{directory}"', "-x", "c", "-", "-o", shim_path],
        input=SHIM_SOURCE.encode(),
        check=True,
    )
    if IS_CONTROL:
        (directory / "recovered").touch()
    os.environ["LD_PRELOAD"] = str(shim_path)
    expected = "every request is answered"
    with Server("--log-size-mib", "32") as server:
        streams = []
        try:
            for _ in range(CONNECTION_COUNT):
                streams.append(send_as_nobody(server.port))
                if not poll_until((directory / "entered").exists, 30):
                    raise RuntimeError("the server did not call getgrouplist")
                server.connect_client().open_file(b"ledger", create=True)
            (directory / "recovered").touch()
            for stream in 2 * streams:
                receive_record(stream)
        except OSError as error:
            return False, expected, repr(error)
        return True, expected, expected


def check_in_temporary_directory() -> tuple[bool, str, str]:
    with tempfile.TemporaryDirectory() as directory:
        return check_service(Path(directory))


run_scenario(check_in_temporary_directory)
