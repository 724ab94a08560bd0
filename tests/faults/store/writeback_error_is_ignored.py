#!/usr/bin/env python3
"""After the device reports EIO for a writeback of the pool, the server logs nothing and
acknowledges writes for up to 30 s.

--control makes the pool's pwrite fail instead.
"""
import contextlib
import time

from store_harness import (
    BLOCK_SIZE,
    DiskFaults,
    IS_CONTROL,
    MIB,
    NfsError,
    Server,
    run_scenario,
    poll_until,
)


def run(workspace):
    faults = DiskFaults(workspace)
    server = Server(workspace, workspace.path + "/data", environment=faults.environment).start()
    client = server.connect()
    handle = client.create_file("ledger")
    faults.set_rule(0, faults.WRITE if IS_CONTROL else faults.WRITEBACK, "/blocks/0")
    write_count, start_time = 0, time.monotonic()
    with contextlib.suppress(OSError, NfsError):
        client.write_data(handle, 0, b"d" * (2 * MIB))
        assert poll_until(lambda: faults.get_hit_count(0) > 0, 40)
        start_time = time.monotonic()
        time.sleep(2)
        while time.monotonic() < start_time + 40:
            client.write_data(handle, 0, b"x" * BLOCK_SIZE)
            write_count += 1
            time.sleep(0.1)
    duration = time.monotonic() - start_time
    poll_until(lambda: server.process.poll() is not None, 2)
    return (
        write_count == 0 and server.process.poll() == 1,
        "exit status 1, and no write acknowledged from 2 s after the error on",
        (
            f"exit status {server.process.poll()} after {duration:.0f} s, with"
            f" {write_count} further writes acknowledged"
        ),
    )


run_scenario(run)
