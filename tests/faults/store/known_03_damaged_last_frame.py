#!/usr/bin/env python3
"""After a kill just after a stable write, a flipped bit in its frame passes for a torn write.

--control waits 0.5 s before the kill.
"""
import contextlib
import shutil
import time

from store_harness import IS_CONTROL, Server, StartError, find_bytes, flip_bit, run_scenario


def run(workspace):
    disk = workspace.mount_tmpfs(700)
    expected_data = b"balance=999 final version"
    expected = f"a refusal to start, or {expected_data}"
    for _ in range(3):
        shutil.rmtree(disk + "/data", ignore_errors=True)
        server = Server(workspace, disk + "/data").start()
        client = server.connect()
        handle = client.create_file("ledger")
        time.sleep(0.1)
        client.write_data(handle, 0, b"balance=100 first version")
        time.sleep(0.003)
        client.write_data(handle, 0, expected_data)
        time.sleep(0.5 if IS_CONTROL else 0)
        server.kill()
        flip_bit(disk + "/data/log", find_bytes(disk + "/data/log", expected_data))
        with contextlib.suppress(StartError):
            data = server.start().connect().read_data(handle, 0, 100)
            if data != expected_data:
                return False, expected, f"the server starts and serves {data}"
        server.kill()
    return True, expected, "no loss in 3 attempts"


run_scenario(run)
