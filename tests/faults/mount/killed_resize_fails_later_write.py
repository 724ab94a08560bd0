#!/usr/bin/env python3
"""After a resize was killed in an outage, a locked `pwrite` at a former size fails with EINTR.

The mount lacks CAP_SYS_PTRACE, so it cannot tell that write from an append, unless it has waited
for the inode's lock since the size changed. With --control the killed processes make no call.
"""

import ctypes
import os

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    hold_lock,
    read_file,
    read_with_sendfile,
    run_scenario,
    wait_until,
    write_file,
)

PREFIX = ("setpriv", "--bounding-set=-sys_ptrace")
CALLS = {"truncated": "os.ftruncate(file, 3)", "allocated": "os.posix_fallocate(file, 0, 9000)"}
RECORD = b"first,"


def write_at_former_size(local_file, remote_file):
    os.pwrite(remote_file, b"second", len(RECORD))
    read_with_sendfile(local_file, 99)
    os.ftruncate(remote_file, 4)
    read_with_sendfile(local_file, 99)
    with hold_lock(local_file):
        # os.pwrite would repeat the call.
        return ctypes.CDLL(None).pwrite(local_file, b"x", 1, ctypes.c_int64(len(RECORD)))


def write_after_killed_resizes():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=PREFIX)
        other = deployment.start_mount("other")
        workers, files = {name: Worker(deployment) for name in CALLS}, []
        for name, worker in workers.items():
            write_file(other / name, RECORD)
            worker.check_code(f"file = os.open({mount / name!r}, os.O_RDWR)")
            files.append([os.open(root / name, os.O_RDWR) for root in (mount, other)])
            read_with_sendfile(files[-1][0], 99)
        deployment.kill_server()
        log_path = os.path.join(deployment.directory, "first.log")
        wait_until(lambda: b"disconnected" in read_file(log_path), 60, "the mount is disconnected")
        for name, worker in workers.items():
            if not IS_CONTROL:
                worker.send_code(CALLS[name])
                assert worker.receive_outcome(1) == "timeout"
            worker.process.kill()
            worker.process.wait(30)
        deployment.start_server()
        return [1] * len(CALLS), [write_at_former_size(*pair) for pair in files]


run_scenario(write_after_killed_resizes)
