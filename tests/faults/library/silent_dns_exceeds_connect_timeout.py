#!/usr/bin/env python3
"""connect ignores connect_timeout while the name server is silent.

The name server is a socket of this script. With --control it is closed, so queries are refused.
It needs its own mount and network namespaces.
"""

import os
import socket
import subprocess

from harness import IS_CONTROL, ClientProcess, Server, make_temporary_directory, run_scenario


def check_connect_timeout():
    path = os.path.join(make_temporary_directory(), "resolv.conf")
    with open(path, "w") as configuration:
        configuration.write("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
    Server()
    process = ClientProcess()
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        if not IS_CONTROL:
            name_server.bind(("127.0.0.1", 53))
        status, _ = process.try_source(
            "rangefs.Client('ledgers.test', connect_timeout=1)", timeout=8
        )
    expected = "ConnectionFailedError"
    return status == expected, f"{expected} after connect_timeout=1 s", f"{status} within 8 s"


if __name__ == "__main__":
    run_scenario(check_connect_timeout)
