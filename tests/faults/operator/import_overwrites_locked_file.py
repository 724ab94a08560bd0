#!/usr/bin/env python3
"""`import --overwrite` replaces a locked file and exits with 0. Its holder loses all its locks.

The store's recovery records list the holder. --control imports without changing that file.
"""
import os

from operator_harness import Agent, IS_CONTROL, Server, run_scenario, write_file


def check_lock(workspace):
    source_directory = workspace.get_path("source")
    os.mkdir(source_directory)
    write_file(source_directory + "/rates", b"january")
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source_directory, check=True)
    server.start()
    holder = Agent(workspace)
    holder.run_source(
        f"client = rangefs.Client('{server.address}');"
        "files = [client.open(path, 'c+') for path in ('/ledger', '/rates')];"
        "locks = [file.lock() for file in files]"
    )
    server.stop()
    if not IS_CONTROL:
        write_file(source_directory + "/rates", b"february")
    result = server.run_command("import", source_directory, "--overwrite")
    print(f"import: status {result.returncode}: {result.stderr.strip()}")
    server.start()
    status, _ = holder.try_source("files[0].write(0, b'record')")
    return status == "ok", "the locked write to /ledger succeeds", status


os.umask(0)
run_scenario(check_lock)
