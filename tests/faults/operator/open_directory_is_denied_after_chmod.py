#!/usr/bin/env python3
"""On a mount, a directory that is already open cannot be listed after it loses read permission.

With --control it loses write permission.
"""

import os

from operator_harness import IS_CONTROL, Agent, Server, run_scenario


def check_listing(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    mountpoint = workspace.start_mount(server.address, options=["-o", "allow_other"])
    os.chmod(mountpoint, 0o777)
    clerk = Agent(workspace)
    clerk.run_source(f"os.chdir({str(mountpoint)!r}); os.setgid(1001); os.setuid(1001)")
    clerk.run_source("os.makedirs('books/2026'); descriptor = os.open('books', os.O_RDONLY)")
    clerk.run_source(f"os.chmod('books', {0o500 if IS_CONTROL else 0o300})")
    result = clerk.try_source("os.listdir(descriptor)")
    return result == ("ok", ["2026"]), "the listing has ['2026']", result


run_scenario(check_listing)
