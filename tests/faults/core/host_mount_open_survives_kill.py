#!/usr/bin/env python3
"""A mount on the server's host opens a delegated file without the log and without its holder.

A kill of the server loses the log's entry, but the file's removal must wait for the mount. With
--lost-memory the server's shared memory is deleted too. With --control the log has the entry.
"""

import os
import pathlib
import signal
import subprocess
import sys

import harness

# The server witnesses an open only within 2 s of the previous one, which a busy machine can miss.
ATTEMPT_COUNT = 4


def open_without_waiting(desktop, job, mountpoint, stall_path):
    """Returns the name of the file that is `ledger` in `job`, with the disk stalled; or None."""
    for index in range(ATTEMPT_COUNT):
        names = [f"first-{index}", f"ledger-{index}"]
        desktop.run_source(f"files.append(client.open({names[0]!r}, 'c+'))")
        job.run_source(f"os.open('{mountpoint}/{names[0]}', os.O_RDWR)")
        desktop.run_source(f"files.append(client.open({names[1]!r}, 'c+'))")
        stall_path.touch()
        desktop.pause_process()
        job.send_source(f"ledger = os.open('{mountpoint}/{names[1]}', os.O_RDWR)")
        is_open = job.receive_reply(5) is not None
        desktop.resume_process()
        if is_open:
            return names[1]
        stall_path.unlink()
        job.receive_reply()
    return None


def check_open(environment, is_control):
    shim_path = environment.get_path("shim.so")
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.directory, "stall")
    address = f"unix:{environment.get_path('socket')}"
    environment.start_server(
        "--listen", address, environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)}
    )
    mountpoint, mount = environment.start_mount("mount", address)
    desktop, job = environment.start_client("desktop"), environment.start_agent()
    desktop.run_source("files = []")
    name = open_without_waiting(desktop, job, mountpoint, stall_path)
    if name is None:
        return False, "the open waits for nothing", "it waits for the log or the desktop"
    if is_control:
        stall_path.unlink()
    mount.send_signal(signal.SIGSTOP)
    environment.stop_server()
    status = os.stat(environment.data_directory)
    memory_path = pathlib.Path(f"/dev/shm/rangefs-witness-{status.st_dev}-{status.st_ino}")
    environment.stack.callback(memory_path.unlink, missing_ok=True)
    if "--lost-memory" in sys.argv:
        memory_path.unlink()
    environment.start_server("--listen", address)

    # The creation follows the desktop's reclaim, after which only the mount's entry remains.
    desktop.run_source("client.open('after-restart', 'c+').close()")
    clerk = environment.start_client("clerk")
    clerk.send_source(f"client.remove({name!r})")
    early_reply = clerk.receive_reply(1)
    mount.send_signal(signal.SIGCONT)
    if early_reply is not None:
        return False, "the removal waits for the mount", early_reply
    errors = [
        job.try_command("os.pwrite(ledger, b'record', 0); os.close(ledger)")["error"],
        (clerk.receive_reply() or {"error": "timeout"})["error"],
    ]
    return errors == [None, None], "the job writes, and the removal succeeds", errors


harness.run_scenario(check_open)
