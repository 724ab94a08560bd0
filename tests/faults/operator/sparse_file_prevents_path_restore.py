#!/usr/bin/env python3
"""One empty sparse file of the maximum size makes `restore FILE --path` of its directory fail.

That needs a TMPDIR whose files are limited to 16 TiB, as on ext4. --control uses 1 TiB.
"""
from operator_harness import Agent, IS_CONTROL, Server, run_scenario

FILE_SIZE = 1 << 40 if IS_CONTROL else (16 << 40) - 4096


def check_restore(workspace):
    backup_path = workspace.get_path("full.rangefs")
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}');"
        "client.open('/ledger', 'x+').write(0, b'sunday');"
        f"client.open('/sparse', 'x+').set_size({FILE_SIZE})"
    )
    server.run_command("backup", backup_path, check=True)
    writer.run_source("client.remove('/ledger')")
    result = server.run_command("restore", backup_path, "--path", "/")
    print(f"restore: status {result.returncode}: {result.stderr.strip()}")
    _, data = writer.try_source("client.open('/ledger', 'r').read(0, 100)")
    return data == b"sunday", b"sunday", data


run_scenario(check_restore)
