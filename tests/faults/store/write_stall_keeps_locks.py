#!/usr/bin/env python3
"""While the pool delays writes for 45 s, as under overload, no call fails and no lock is lost.

The lease is 15 s. --control delays nothing.
"""
import fcntl
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from store_harness import DiskFaults, IS_CONTROL, MIB, PROGRAM, Server, run_scenario, poll_until

STALL_SECONDS = 45
WRITE_COUNT = 200


def open_on_new_mount(workspace, server, name):
    path = f"{workspace.path}/{name}"
    os.mkdir(path)
    command = [PROGRAM, "mount", f"127.0.0.1:{server.port}", path]
    mount = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    workspace.stack.callback(mount.wait, 60)
    workspace.stack.callback(mount.terminate)
    assert poll_until(lambda: os.path.ismount(path), 60)
    descriptor = os.open(path + "/ledger", os.O_RDWR | os.O_DSYNC)
    workspace.stack.callback(os.close, descriptor)
    return descriptor


def check_stall(workspace):
    faults = DiskFaults(workspace)
    data_directory = workspace.mount_tmpfs(1200) + "/data"
    server = Server(workspace, data_directory, ["--lease-seconds=15"], faults.environment).start()
    server.connect().create_file("ledger")
    holder = open_on_new_mount(workspace, server, "holder")
    fcntl.lockf(holder, fcntl.LOCK_EX)
    if not IS_CONTROL:
        faults.set_rule(0, faults.WRITE, "/blocks/0", error_number=0, delay_ms=10**6)
    data = b"r" * MIB
    with ThreadPoolExecutor(8) as pool:
        writes = [pool.submit(os.pwrite, holder, data, index * MIB) for index in range(WRITE_COUNT)]
        time.sleep(0 if IS_CONTROL else STALL_SECONDS)
        has_stalled = not writes[-1].done()
        faults.clear_rule(0)
    expected = "all writes succeed, and the lock is still held"
    if errors := {str(write.exception()) for write in writes if write.exception()}:
        return False, expected, errors
    assert IS_CONTROL or has_stalled
    try:
        fcntl.lockf(open_on_new_mount(workspace, server, "other"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True, expected, expected
    return False, expected, "another mount got the lock"


run_scenario(check_stall)
