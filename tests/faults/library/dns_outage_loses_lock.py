#!/usr/bin/env python3
"""A client loses its lock if DNS is unavailable while the server restarts.

The name server refuses queries, or with --silent ignores them. With --control the name resolves.
It needs its own mount and network namespaces.
"""

import pathlib
import socket
import subprocess
import sys

from harness import (
    IS_CONTROL,
    LEASE_SECONDS,
    SERVER_PORT,
    ClientProcess,
    Server,
    make_temporary_directory,
    run_scenario,
)


def replace_system_file(name, text):
    path = pathlib.Path(make_temporary_directory(), name)
    path.write_text(text)
    subprocess.run(["mount", "--bind", path, f"/etc/{name}"], check=True)
    return path


def check_reclaim():
    hosts_path = replace_system_file("hosts", "127.0.0.1 ledgers.test\n")
    replace_system_file("resolv.conf", "nameserver 127.0.0.1\n")
    server = Server()
    holder = ClientProcess(f"ledgers.test:{SERVER_PORT}")
    holder.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock(0, 4096)")
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        if "--silent" in sys.argv:
            name_server.bind(("127.0.0.1", 53))
        if not IS_CONTROL:
            hosts_path.write_text("")
        server.restart()
        status, _ = holder.try_source("ledger.write(0, b'record')", LEASE_SECONDS + 5)
    return status == "ok", "a write under the reclaimed lock: ok", status


if __name__ == "__main__":
    run_scenario(check_reclaim)
