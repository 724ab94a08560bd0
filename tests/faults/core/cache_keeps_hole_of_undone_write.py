#!/usr/bin/env python3
"""A client's cache keeps the hole before a write that a crash has undone and a rule then refuses.

The client reads bytes that the file does not have. With --control it reads only after the crash.
"""

import pathlib
import subprocess

import harness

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
READ_SOURCE = """
sizes = set()
for _ in range(100):
    with file.lock(0, 4096, shared=True):
        sizes.add(len(file.read(0, 4096)))
    time.sleep(0.02)
"""


def check_cache(environment, is_control):
    shim_path = f"{environment.directory}/shim.so"
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    environment.start_server(environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)})
    user = environment.start_client("user")
    user.run_command("file = client.open('ledger', 'c+')")
    stall_path.touch()
    user.run_command(WRITE_SOURCE)
    if not is_control:
        harness.wait_until(lambda: user.run_command("len(file.read(0, 4096))"), 20, "the hole")
    environment.stop_server()
    configuration_path = pathlib.Path(environment.directory, "rangefs.toml")
    configuration_path.write_text('[[client]]\nnetwork = "127.0.0.0/8"\nread_only = true\n')
    environment.start_server("--config", configuration_path)
    harness.wait_until(lambda: user.run_command("len(errors)"), 30, "the refusal of the write")
    user.run_command(READ_SOURCE)
    sizes = user.run_command("sorted(sizes)")
    return sizes == [0], "reads of the empty file return [0] bytes", sizes


harness.run_scenario(check_cache)
