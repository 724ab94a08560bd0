#!/usr/bin/env python3
"""A lost lock must fence exactly the files that are open when the client learns of the loss.

A client resumes past its lease, and has lost a lock in one group. It opens files in another group
without a pause, until one has been opened after the lock's file was reported as lost. With
--control the opens follow the resumption by 2 s.
"""

import contextlib
import os
import signal
import subprocess
import time

import harness
from harness import IS_CONTROL, ClientProcess, run_scenario

ATTEMPT_COUNT = 12
# Each row has a file, and whether the loss was known before and after its open.
OPEN_CODE = """
time.sleep({delay_seconds})
rows = []
while not (rows and rows[-1][1]):
    was_known = guard.is_lost
    try:
        rows.append((client.open('volume1/data{index}', 'r'), was_known, guard.is_lost))
    except rangefs.LockLostError:
        assert not was_known, 'an open after the report failed'
time.sleep(0.5)
"""


def stop_cluster(process):
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def start_cluster():
    process = subprocess.Popen(
        [f"{harness.BUILD_DIRECTORY}/rangefs", "local-cluster", "--groups", "2", "--members", "2"]
        + ["--dir", harness.make_temporary_directory(), "--port", str(harness.SERVER_PORT)]
        + ["--", "--lease-seconds", "3", "--log-size-mib", "64", "--no-root-squash"],
        stdout=subprocess.DEVNULL,
        start_new_session=True,
    )
    harness.cleanup_stack.callback(stop_cluster, process)
    for _ in range(30):
        time.sleep(1)
        with contextlib.suppress(harness.HarnessError):
            return ClientProcess().run_source("client.list_directory('volume1'); client.close()")
    raise RuntimeError("local-cluster did not create /volume1")


def check_fenced_files():
    start_cluster()
    expected = "files from before the report are lost, and later ones are not"
    for index in range(3 if IS_CONTROL else ATTEMPT_COUNT):
        holder, next_holder = ClientProcess(), ClientProcess()
        holder.run_source(f"client.open('volume1/data{index}', 'c+').close()")
        holder.run_source(f"idle_file = client.open('volume1/data{index}', 'r')")
        holder.run_source(f"guard = client.open('volume0/guard{index}', 'c+'); lock = guard.lock()")
        holder.pause_process()
        next_holder.run_source(f"lock = client.open('volume0/guard{index}').lock()")
        holder.send_source(OPEN_CODE.format(delay_seconds=2 * IS_CONTROL, index=index))
        holder.resume_process()
        if (outcome := holder.receive_result())[0] != "ok":
            return False, expected, f"attempt {index + 1}: {outcome}"
        rows = holder.run_source("[(file.is_lost, *states) for file, *states in rows]")
        rows.append((holder.run_source("idle_file.is_lost"), False, False))
        for is_lost, was_known_before, was_known_after in rows:
            if was_known_before == was_known_after == is_lost:
                return False, expected, f"attempt {index + 1}: is_lost={is_lost} in rows={rows}"
        for process in (holder, next_holder):
            process.kill_process()
    return True, expected, expected


if __name__ == "__main__":
    run_scenario(check_fenced_files)
