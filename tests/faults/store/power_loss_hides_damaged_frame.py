#!/usr/bin/env python3
"""After a power loss just after a stable write, a flipped bit in its frame passes for a torn write.

The syncs of both marks are stalled. If the write returns meanwhile, the power loss is modeled by
restoring both. Otherwise the copy's sync completes, and only `log.mark` is restored.
--control keeps the marks.
"""
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from store_harness import (
    DiskFaults,
    IS_CONTROL,
    Server,
    StartError,
    find_bytes,
    flip_bit,
    run_scenario,
    poll_until,
)


def check_last_write(workspace):
    faults = DiskFaults(workspace)
    data_directory = workspace.mount_tmpfs(700) + "/data"
    server = Server(workspace, data_directory, ["--lease-seconds=10"], faults.environment).start()
    client = server.connect()
    handle = client.create_file("ledger")
    marks = {path: path.read_bytes() for path in Path(server.data_directory).glob("log.mark*")}
    expected_data = b"balance=999 final version"
    for index, name in enumerate(("/log.mark", "/log.mark.copy")):
        faults.set_rule(index, faults.SYNC, name, error_number=0, delay_ms=100_000)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(client.write_data, handle, 0, expected_data)
        poll_until(lambda: write.done() or faults.get_hit_count(1) > 0, 50)
        if not poll_until(write.done, 1):
            faults.clear_rule(1)
            del marks[Path(data_directory, "log.mark.copy")]
        write.result()
    server.kill()
    for index in range(2):
        faults.clear_rule(index)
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
