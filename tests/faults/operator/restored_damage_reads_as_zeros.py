#!/usr/bin/env python3
"""After `restore --path`, a block that the backup lacks reads as zeros instead of failing.

The restore names the file and exits with 1, but clients and later backups see an intact
file. --snapshot restores from a snapshot. --control leaves the damage out.
With --overwrite the file still exists, and a reader without a lock gets a mixture of versions.
"""
import os
import sys

from operator_harness import (
    Agent,
    HarnessError,
    IS_CONTROL,
    Server,
    flip_bit,
    run_scenario,
    write_file,
)

RECORD = b"balance=1000"


def check_record(workspace):
    source_directory, backup_path = map(workspace.get_path, ("source", "full.rangefs"))
    os.mkdir(source_directory)
    write_file(source_directory + "/ledger", b"a" * 4096 + RECORD.ljust(8192, b"b"))
    server = Server(workspace)
    server.start().stop()
    server.run_command("import", source_directory, check=True)
    if not IS_CONTROL and flip_bit(server.data_directory + "/blocks/0", RECORD) == 0:
        raise HarnessError(f"blocks/0 does not contain {RECORD}")
    server.start()
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    server.run_command("backup", backup_path)
    reader = Agent(workspace)
    reader.run_source(f"client = rangefs.Client('{server.address}')")
    if "--overwrite" in sys.argv:
        reader.run_source("with client.open('/ledger') as file: file.write(0, b'n' * 12288)")
    else:
        reader.run_source("client.remove('/ledger')")
    source_arguments = ["--snapshot", "sunday"] if "--snapshot" in sys.argv else [backup_path]
    restore = server.run_command("restore", *source_arguments, "--path", "/ledger")
    print(f"restore: status {restore.returncode}: {restore.stderr.strip()}")
    print("health: status", server.run_command("admin", "health").returncode)
    print("next backup: status", server.run_command("backup", backup_path).returncode)
    if "--overwrite" in sys.argv and not IS_CONTROL:
        data = reader.run_source("client.open('/ledger', 'r').read(0, 1 << 20)")
        actual = (restore.returncode, ".incomplete-" in restore.stderr, data == b"n" * 12288)
        return actual == (1, True, True), "status 1, a copy, and an unchanged file", actual
    status, data = reader.try_source(f"client.open('/ledger', 'r').read(4096, {len(RECORD)})")
    is_correct = data == RECORD or (not IS_CONTROL and status.endswith("Error"))
    return is_correct, f"{RECORD}, or an error", f"{status}: {data}"


os.umask(0)
run_scenario(check_record)
