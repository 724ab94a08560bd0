#!/usr/bin/env python3
"""`check --skip-data` exits with 0 although the pool file is gone, so that it cannot verify the
free-space map.

--control omits --skip-data.
"""
import os

from operator_harness import IS_CONTROL, Server, run_scenario, write_file


def check_status(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    write_file(source + "/ledger", os.urandom(4 << 20))
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    os.unlink(server.data_directory + "/blocks/0")
    result = server.run_command("check", *([] if IS_CONTROL else ["--skip-data"]))
    return (
        result.returncode == 1,
        "status 1",
        f"status {result.returncode}: {result.stderr.strip()}",
    )


run_scenario(check_status)
