#!/usr/bin/env python3
"""A mount repeats an acknowledged fchmod after a crash, over another client's later fchmod.

The first mount acknowledges the change of its delegated file before it is durable, and returns the
delegation. The server is killed before it has written either change to its log. With --control the
log is written before the kill.
"""

import os
import pathlib
import subprocess
import time

import harness


def check_mode(environment, is_control):
    shim_path = f"{environment.directory}/shim.so"
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    environment.start_server(environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)})
    proxy = harness.Proxy()
    first_mount, _ = environment.start_mount("first", proxy.address)
    second_mount, _ = environment.start_mount("second")
    first, second = environment.start_agent(), environment.start_agent()
    first.run_source(f"ledger = os.open('{first_mount}/ledger', os.O_RDWR | os.O_CREAT, 0o644)")
    stall_path.touch()
    first.send_source("os.fchmod(ledger, 0o666)")
    if first.receive_reply(5) is None:
        stall_path.unlink()
        reply = first.receive_reply(60)
        return bool(reply) and not reply["error"], "fchmod succeeds once it is durable", reply
    second.send_source(f"os.chmod('{second_mount}/ledger', 0o600)")
    time.sleep(1)
    if is_control:
        stall_path.unlink()
        time.sleep(2)
    proxy.is_partitioned = True
    environment.stop_server()
    environment.start_server()
    time.sleep(1)  # The second mount reconnects first.
    proxy.is_partitioned = False
    reply = second.receive_reply(10)
    if not reply or reply["error"]:
        raise harness.HarnessError(f"chmod failed: reply={reply}")
    first.run_source("os.fsync(ledger)")
    mode = os.stat(f"{second_mount}/ledger").st_mode & 0o777
    return mode == 0o600, "mode 600, from the later call", f"mode {mode:o}"


harness.run_scenario(check_mode)
