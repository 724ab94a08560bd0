#!/usr/bin/env python3
"""A readable file is denied in `.snapshot` once it has moved, if its first 8 links are private.

With --control it has 7 private links.
"""

import os

from operator_harness import IS_CONTROL, Agent, Server, run_scenario, write_file


def check_read(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    os.chdir(workspace.start_mount(server.address))
    for name, mode in (("private", 0o700), ("books", 0o755), ("archive", 0o755)):
        os.mkdir(name, mode)
    write_file("books/ledger", b"posted")
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    for index in range(7 if IS_CONTROL else 8):
        os.link("books/ledger", f"private/{index}")
    os.rename("books/ledger", "archive/ledger")
    os.chdir("/")
    clerk = Agent(workspace)
    clerk.run_source("os.setgid(1001); os.setuid(1001)")
    clerk.run_source(f"client = rangefs.Client({server.address!r})")
    result = clerk.try_source("client.open('books/.snapshot/sunday/ledger', 'r').read(0, 6)")
    return result == ("ok", b"posted"), "the clerk reads b'posted'", result


run_scenario(check_read)
