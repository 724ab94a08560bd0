#!/usr/bin/env python3
"""`check`, run while the file system of `blocks/` is not mounted, destroys data for good.

The pool is intact, and is mounted again before the server starts. --control omits the `check`.
"""
import os
import subprocess

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, run_scenario, write_file

BLOCK_COUNT = 2048


def check_data(workspace):
    source = workspace.get_path("source")
    os.mkdir(source)
    expected_data = bytearray(os.urandom(BLOCK_COUNT * 4096))
    write_file(source + "/ledger", expected_data)
    os.chmod(source + "/ledger", 0o666)
    server = Server(workspace)
    server.start().stop()
    pool, blocks = workspace.get_path("pool"), server.data_directory + "/blocks"
    os.rename(blocks, pool)
    os.mkdir(blocks)
    workspace.mountpoints.append(blocks)
    subprocess.run(["mount", "--bind", pool, blocks], check=True)
    server.run_command("import", source, check=True)
    server.start()
    agent = Agent(workspace)
    agent.run_source(
        f"client = rangefs.Client('{server.address}'); file = client.open('/ledger', 'r+');"
        "file.write(0, b'u' * 40 * 4096); client.close()"
    )
    expected_data[: 40 * 4096] = b"u" * 40 * 4096
    if server.stop() != 0:
        raise HarnessError("the server did not stop cleanly")

    subprocess.run(["umount", blocks], check=True)
    if not IS_CONTROL:
        result = server.run_command("check")
        print(f"check without the pool: status {result.returncode}: {result.stderr.strip()}")
    subprocess.run(["mount", "--bind", pool, blocks], check=True)

    server.start()
    descriptor = os.open(workspace.start_mount(server.address) + "/ledger", os.O_RDONLY)
    intact_count = 0
    for offset in range(0, len(expected_data), 4096):
        try:
            intact_count += (
                os.pread(descriptor, 4096, offset) == expected_data[offset : offset + 4096]
            )
        except OSError:
            pass
    os.close(descriptor)
    return (
        intact_count == BLOCK_COUNT,
        f"{BLOCK_COUNT} of {BLOCK_COUNT} blocks are readable",
        f"{intact_count} of {BLOCK_COUNT} blocks are readable",
    )


run_scenario(check_data)
