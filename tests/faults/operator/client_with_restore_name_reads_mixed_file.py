#!/usr/bin/env python3
"""An ordinary user's client with the name of a restore reads a partly restored file.

With --control it has another name.
"""

from operator_harness import IS_CONTROL, Agent, Server, run_scenario
from stopped_command import start_stopped_command


def check_read(workspace):
    server = Server(workspace, options=["--lease-seconds=2"]).start()
    owner, clerk = Agent(workspace), Agent(workspace)
    owner.run_source(f"client = rangefs.Client({server.address!r})")
    write_source = "with client.open('ledger', 'c+') as file: file.write(0, b'%s' * (6 << 20))"
    owner.run_source(write_source % "o")
    server.run_command("backup", workspace.get_path("old"), check=True)
    owner.run_source(write_source % "n")
    arguments = ["restore", workspace.get_path("old"), "--path", "/ledger"]
    restore = start_stopped_command(
        workspace, [*arguments, "--data-dir", server.data_directory], STOP_AT_READ="1"
    )
    restore.kill()
    restore.wait(90)
    name = "report" if IS_CONTROL else "rangefs restore-v2"
    clerk.run_source("os.setgid(1001); os.setuid(1001)")
    clerk.run_source(f"client = rangefs.Client({server.address!r}, name={name!r})")
    result = clerk.try_source("client.open('ledger', 'r').read(0, 1)")
    return "Input/output error" in str(result), "EIO", result


run_scenario(check_read)
