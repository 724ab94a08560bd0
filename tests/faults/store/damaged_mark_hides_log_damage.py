#!/usr/bin/env python3
"""If log.mark is zeroed rather than deleted, its intact copy is ignored, and a damaged last frame
is dropped silently.

--control deletes log.mark instead.
"""
import os
import time

from store_harness import IS_CONTROL, Server, StartError, find_bytes, flip_bit, run_scenario


def run(workspace):
    server = Server(workspace, workspace.mount_tmpfs(700) + "/data").start()
    client = server.connect()
    handle = client.create_file("ledger")
    client.write_data(handle, 0, b"balance=100 first version")
    time.sleep(3)
    expected_data = b"balance=999 final version"
    client.write_data(handle, 0, expected_data)
    time.sleep(0.5)
    server.kill()
    log_path, mark_path = server.data_directory + "/log", server.data_directory + "/log.mark"
    flip_bit(log_path, find_bytes(log_path, expected_data))
    if IS_CONTROL:
        os.unlink(mark_path)
    else:
        with open(mark_path, "r+b") as mark:
            mark.write(bytes(os.path.getsize(mark_path)))
    expected = f"a refusal to start, or {expected_data}"
    try:
        server.start()
    except StartError as error:
        return True, expected, error
    data = server.connect().read_data(handle, 0, 100)
    return (
        data == expected_data,
        expected,
        f"the server starts and serves {data}; health={server.get_health()}",
    )


run_scenario(run)
