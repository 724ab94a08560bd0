#!/usr/bin/env python3
"""A delegation that is granted during a rename escapes the review of a client rule's `paths`.

A client that reaches only /public opens files there, while another moves them to /private. Two
seconds after the last rename, the first client must not be able to lock any of them.
With --control each rename starts 1 s after its open.
"""

import subprocess
import time

from operator_harness import IS_CONTROL, Agent, Server, run_scenario, write_file

ROUND_COUNT, INTERVAL_SECONDS = 1500, 0.004
HOST = "192.0.2.1"  # An address of this network namespace.
SETTINGS = f"""
[[client]]
network = "127.0.0.0/8"
paths = ["/public"]
[[client]]
network = "{HOST}"
"""
ROUND_SOURCE = f"""
import random
def run_rounds(start_time, function):
    for index in range({ROUND_COUNT}):
        due_time = start_time + index * {INTERVAL_SECONDS} + random.uniform(0, 0.0002)
        time.sleep(max(0, due_time - time.monotonic()))
        function(index)
files = []
def open_file(index):
    try:
        files.append(client.open(f'/public/{{index}}/file', 'r+'))
    except OSError:
        pass
def move_file(index):
    client.rename(f'/public/{{index}}/file', f'/private/{{index}}')
def create_file(index):
    client.make_directory(f'/public/{{index}}')
    client.open(f'/public/{{index}}/file', 'x+').close()
def count_successes(function):
    count = 0
    for file in files:
        try:
            function(file)
            count += 1
        except OSError:
            pass
    return count
"""


def check_delegations(workspace):
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    settings_path = workspace.get_path("rangefs.toml")
    write_file(settings_path, SETTINGS.encode())
    options = ["--config", settings_path, f"--listen={HOST}:2049", "--trust-allowed-networks"]
    options += [f"--allow-network={HOST}", "--no-root-squash"]
    server = Server(workspace, options=options).start()
    mover, opener = Agent(workspace), Agent(workspace)
    mover.run_source(f"client = rangefs.Client({HOST!r}, delegations=False){ROUND_SOURCE}")
    mover.run_source("client.make_directory('/public'), client.make_directory('/private')")
    mover.run_source("run_rounds(0, create_file)", 60)
    opener.run_source(f"client = rangefs.Client({server.address!r}){ROUND_SOURCE}")
    time.sleep(4)
    start_time = time.monotonic() + 0.5
    opener.send_source(f"run_rounds({start_time}, open_file)")
    mover.run_source(f"run_rounds({start_time + IS_CONTROL}, move_file)", 90)
    assert opener.receive_result(30)[0] == "ok"
    time.sleep(2)
    open_count = opener.run_source("len(files)")
    delegated_count, lock_count, read_count, write_count = (
        opener.run_source(source, 60)
        for source in (
            "sum(file.is_delegated for file in files)",
            "count_successes(lambda file: file.lock(0, 4096, timeout=5).release())",
            "count_successes(lambda file: file.read(0, 1))",
            "count_successes(lambda file: file.write(0, b'x'))",
        )
    )
    actual = f"{open_count=}, {delegated_count=}, {lock_count=}, {read_count=}, {write_count=}"
    return lock_count == 0, "lock_count=0", actual


run_scenario(check_delegations)
