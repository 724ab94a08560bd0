#!/usr/bin/env python3
"""A repeated import makes a separate file of a new hard link whose name sorts before the imported
one.

--control uses a name that sorts later.
"""
import os

from operator_harness import IS_CONTROL, Server, run_scenario, write_file


def check_link(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    write_file(source + "/ledger", b"balance")
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    link_name = "open" if IS_CONTROL else "current"
    os.link(source + "/ledger", f"{source}/{link_name}")
    result = server.run_command("import", source, "--overwrite")
    mountpoint = workspace.start_mount(server.start().address)
    is_same = os.path.samefile(mountpoint + "/ledger", f"{mountpoint}/{link_name}")
    return (
        is_same or result.returncode != 0,
        "both names are one file, or the import reports a problem",
        f"status {result.returncode}; both names are one file: {is_same}",
    )


run_scenario(check_link)
