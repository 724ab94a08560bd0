#!/usr/bin/env python3
"""`restore --path` exits with 0, but the file still gives EIO.

A sparse file is shortened after the backup, and its index node is damaged.
--snapshot restores from a snapshot instead of the backup. --control does not shorten the file.
--append also appends to the restored file, and --extend writes after a hole past its end.
"""
import os
import sys

from operator_harness import (
    Agent,
    HarnessError,
    IS_CONTROL,
    Server,
    damage_index_nodes,
    run_scenario,
)

FILE_SIZE = 160 * 4096


def check_restore(workspace):
    server = Server(workspace).start()
    agent = Agent(workspace)
    open_source = (
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'c+')"
    )
    agent.run_source(f"{open_source}; file.write(0, b'r' * 4096); file.set_size({FILE_SIZE})")
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    short_size = FILE_SIZE if IS_CONTROL else 100 * 4096
    agent.run_source(
        f"file.write(0, b'm' * 40 * 4096); file.set_size({short_size}); client.close()"
    )
    server.stop()
    os.mkdir(workspace.get_path("empty"))
    server.run_command(
        "import", workspace.get_path("empty"), "--into", "/empty", check=True
    )  # Writes a checkpoint.
    if damage_index_nodes(server.data_directory + "/blocks/0") == 0:
        raise HarnessError("the pool has no index node")

    server.start()
    source = ["--snapshot", "sunday"] if "--snapshot" in sys.argv else [backup]
    result = server.run_command("restore", *source, "--path", "/ledger")
    print(f"restore: status {result.returncode}: {result.stderr.strip()}")
    agent.run_source(open_source)
    read = agent.try_source(
        f"file.read(0, {FILE_SIZE}) == (b'r' * 4096).ljust({FILE_SIZE}, bytes(1))"
    )
    if "--append" in sys.argv and read == ("ok", True):
        agent.try_source(f"file.write({FILE_SIZE}, b'appended')")
        read = agent.try_source(f"file.read({FILE_SIZE}, 4096) == b'appended'")
    if "--extend" in sys.argv and read == ("ok", True):
        agent.try_source(f"file.write({FILE_SIZE + 9000}, b'appended'); client.close()")
        agent.run_source(open_source)
        read = agent.try_source(f"file.read({FILE_SIZE}, 16384) == bytes(9000) + b'appended'")
    return (
        read == ("ok", True) or result.returncode != 0,
        "after status 0, the file reads back as it was",
        f"status {result.returncode}; read: {read}",
    )


run_scenario(check_restore)
