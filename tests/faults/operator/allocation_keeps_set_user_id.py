#!/usr/bin/env python3
"""Another user's `allocate` within a file's size keeps its set-ID bits, unlike on a local disk.

With --control the call extends the file.
"""

from operator_harness import IS_CONTROL, Agent, Server, run_scenario


def check_mode(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    owner, clerk = Agent(workspace), Agent(workspace)
    connect_source = f"client = rangefs.Client({server.address!r})"
    owner.run_source(connect_source)
    owner.run_source("with client.open('tool', 'x+', permissions=0o6777) as file: file.set_size(9)")
    clerk.run_source(f"os.setgid(1001); os.setuid(1001); {connect_source}")
    clerk.run_source(f"file = client.open('tool'); file.allocate(0, {10 if IS_CONTROL else 9})")
    mode = clerk.run_source("client.get_attributes('tool').mode") & 0o7777
    return mode == 0o777, "mode=777", f"{mode=:o}"


run_scenario(check_mode)
