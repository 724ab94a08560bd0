#!/usr/bin/env python3
"""`export` leaves out the intact blocks of a file that has one damaged block. --control damages
none.
"""
import os

from operator_harness import (
    HarnessError,
    IS_CONTROL,
    Server,
    flip_bit,
    read_file,
    run_scenario,
    write_file,
)

BLOCK_COUNT = 1024


def check_export(workspace):
    source, tree = workspace.get_path("source"), workspace.get_path("tree")
    os.mkdir(source)
    blocks = [(b"record %04d " % index).ljust(4096, b".") for index in range(BLOCK_COUNT)]
    write_file(source + "/ledger", b"".join(blocks))
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source, check=True)
    if not IS_CONTROL and flip_bit(server.data_directory + "/blocks/0", b"record 0010 ") != 1:
        raise HarnessError("the pool does not have the record exactly once")
    result = server.run_command("export", tree)
    data = read_file(tree + "/ledger")
    count = sum(data[index * 4096 :][:4096] == block for index, block in enumerate(blocks))
    return (
        count >= BLOCK_COUNT - 1,
        f"at least {BLOCK_COUNT - 1} blocks",
        f"status {result.returncode}; {count} blocks",
    )


run_scenario(check_export)
