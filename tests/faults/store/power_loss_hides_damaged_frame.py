#!/usr/bin/env python3
"""After a power loss just after a stable write, a flipped bit in its frame passes for a torn write.

The power loss is modeled by restoring both marks, which no reply waits to be synced.
--control keeps the marks.
"""
from pathlib import Path

from store_harness import IS_CONTROL, Server, StartError, find_bytes, flip_bit, run_scenario


def check_last_write(workspace):
    server = Server(workspace, workspace.mount_tmpfs(700) + "/data", ["--lease-seconds=5"]).start()
    client = server.connect()
    handle = client.create_file("ledger")
    marks = {path: path.read_bytes() for path in Path(server.data_directory).glob("log.mark*")}
    expected_data = b"balance=999 final version"
    client.write_data(handle, 0, expected_data)
    server.kill()
    if not IS_CONTROL:
        for path, mark in marks.items():
            path.write_bytes(mark)
    log_path = server.data_directory + "/log"
    flip_bit(log_path, find_bytes(log_path, expected_data))
    expected = f"a refusal to start, or {expected_data}"
    try:
        data = server.start().connect().read_data(handle, 0, 100)
    except StartError as error:
        return True, expected, error
    return data == expected_data, expected, data


run_scenario(check_last_write)
