#!/usr/bin/env python3
"""After a restart, log data is read a second time without verification, and gets a valid checksum
in the pool.

The server is killed with 48 MiB in its log. After the start, while a slow pool catches up, one bit
of the log flips. --control flips no bit.
"""
import time

from store_harness import (
    DiskFaults,
    IO,
    IS_CONTROL,
    MIB,
    NfsError,
    Server,
    find_bytes,
    flip_bit,
    run_scenario,
)


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(workspace, workspace.path + "/data", environment=faults.environment).start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, b"d" * (48 * MIB))
    expected_data = b"balance=1000"
    client.write_data(handle, 0, expected_data)
    server.kill()
    log_path = server.data_directory + "/log"
    log_offset = find_bytes(log_path, expected_data)
    faults.set_rule(0, faults.WRITE, "/blocks/0", error_number=0, delay_ms=20)
    server.start()
    if not IS_CONTROL:
        flip_bit(log_path, log_offset + len("balance="))
    faults.clear_rule(0)
    expected = f"{expected_data}, or an error"
    time.sleep(3)
    if server.process.poll() is not None:
        return (
            server.process.returncode == 1,
            expected,
            f"the server exited with {server.process.returncode}",
        )
    try:
        data = server.connect().read_data(handle, 0, len(expected_data))
    except NfsError as error:
        return error.status == IO, expected, error
    health = server.get_health()
    server.force_checkpoint(server.connect())
    server.stop()
    return (
        data == expected_data,
        expected,
        f"{data}; health={health}; check exits with {server.run_command('check').returncode}",
    )


run_scenario(run)
