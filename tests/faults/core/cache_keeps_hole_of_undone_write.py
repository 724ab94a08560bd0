#!/usr/bin/env python3
"""A client's cache keeps the hole before a write that a crash has undone and a rule then refuses.

A read of the hole must not end before the crash, and no read may return bytes that the file does
not have. With --control the client reads only after the crash. With --previous-release the
server returns the hole at once, and the client must drop it from its cache.
"""

import json
import pathlib
import subprocess
import sys

import common
import harness

IS_PREVIOUS_RELEASE = "--previous-release" in sys.argv

WRITE_SOURCE = """
errors = []
def write_record():
    try:
        file.write(8192, bytes(4096))
    except OSError as error:
        errors.append(error)
thread = threading.Thread(target=write_record)
thread.start()
"""
EARLY_READ_SOURCE = """
reader = threading.Thread(target=lambda: sizes.add(len(file.read(0, 4096))))
reader.start()
"""
READ_SOURCE = """
for _ in range(100):
    with file.lock(0, 4096, shared=True):
        sizes.add(len(file.read(0, 4096)))
    time.sleep(0.02)
"""


def get_total(environment, name):
    return json.loads(environment.run_admin("status", "--json").stdout)["totals"][name]


def check_cache(environment, is_control):
    if IS_PREVIOUS_RELEASE:
        harness.PROGRAM = common.get_program("0.4.0")
    shim_path = f"{environment.directory}/shim.so"
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    environment.start_server(environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)})
    user = environment.start_client("user")
    user.run_source("file = client.open('ledger', 'c+'); sizes = set()")
    stall_path.touch()
    user.run_source(WRITE_SOURCE)
    if not is_control and IS_PREVIOUS_RELEASE:
        harness.wait_until(lambda: user.run_source("len(file.read(0, 4096))"), 20, "the hole")
    elif not is_control:
        harness.wait_until(lambda: get_total(environment, "written_bytes"), 20, "the write")
        request_count = get_total(environment, "compounds")
        user.run_source(EARLY_READ_SOURCE)
        harness.wait_until(
            lambda: get_total(environment, "compounds") > request_count, 20, "the read"
        )
    environment.stop_server()
    configuration_path = pathlib.Path(environment.directory, "rangefs.toml")
    configuration_path.write_text('[[client]]\nnetwork = "127.0.0.0/8"\nread_only = true\n')
    environment.start_server("--config", configuration_path)
    harness.wait_until(lambda: user.run_source("len(errors)"), 30, "the refusal of the write")
    if not is_control and not IS_PREVIOUS_RELEASE:
        user.run_source("reader.join()")
    user.run_source(READ_SOURCE)
    sizes = user.run_source("sorted(sizes)")
    return sizes == [0], "reads of the empty file return [0] bytes", sizes


harness.run_scenario(check_cache)
