#!/usr/bin/env python3
"""A file that is opened just after a client resumes past its lease is fenced too.

The lock is lost in one group, and the file is opened in another. With --control the open follows
the resumption by 2 s.
"""

import contextlib
import os
import signal
import subprocess
import time

import harness
from harness import IS_CONTROL, ClientProcess, run_scenario

ATTEMPT_COUNT = 12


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


def check_later_open_is_not_fenced():
    start_cluster()
    expected = "the file opens and closes without an error"
    for index in range(3 if IS_CONTROL else ATTEMPT_COUNT):
        holder, next_holder = ClientProcess(), ClientProcess()
        holder.run_source(f"client.open('volume1/data{index}', 'c+').close()")
        holder.run_source(f"idle_file = client.open('volume1/data{index}', 'r')")
        holder.run_source(f"lock = client.open('volume0/guard{index}', 'c+').lock()")
        holder.pause_process()
        next_holder.run_source(f"lock = client.open('volume0/guard{index}').lock()")
        holder.send_source(
            f"time.sleep({2 * IS_CONTROL}); data = client.open('volume1/data{index}', 'r')"
        )
        holder.resume_process()
        if holder.receive_result()[0] == "ok":
            status, _ = holder.try_source("time.sleep(0.5); data.close()")
            if status != "ok":
                return False, expected, f"close raised {status} in attempt {index + 1}"
        for process in (holder, next_holder):
            process.run_source("client.close()")
    return True, expected, expected


if __name__ == "__main__":
    run_scenario(check_later_open_is_not_fenced)
