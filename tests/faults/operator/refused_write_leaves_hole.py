#!/usr/bin/env python3
"""A library write whose first request exceeds a quota does not write its short last part.

--control makes a write of one request.
"""
import os

from operator_harness import IS_CONTROL, Agent, Server, read_file, run_scenario

SIZE = (1 << 20) + (0 if IS_CONTROL else 5000)


def check_refused_write(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    root = workspace.start_mount(server.address)
    os.mkdir(root + "/team")
    server.run_command("admin", "set-quota", "/team", "--bytes", "500K", check=True)
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/team/ledger', 'c+')"
    )
    result = writer.try_source(f"file.write(0, b'x' * {SIZE})", timeout=60)
    writer.run_source("file.close()")
    size = len(read_file(root + "/team/ledger"))
    return "quota" in str(result) and size == 0, "EDQUOT, and size=0", f"{result}, size={size}"


run_scenario(check_refused_write)
