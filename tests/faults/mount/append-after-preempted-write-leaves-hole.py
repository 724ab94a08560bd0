#!/usr/bin/env python3
"""An O_APPEND write of an untraceable caller must append, whatever size the kernel has.

A preloaded library withholds the reply to a pwrite within the file, while another mount truncates
it. The kernel then raises its size to that pwrite's end. With --control the reply arrives first.
"""

import os

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    Worker,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)

WRITE_SIZE = 37


def append_after_truncation():
    with Deployment() as deployment:
        library = deployment.compile_program("withhold_fuse_reply.cpp", "-shared", "-fPIC")
        prefix = (
            *UNTRACEABLE_PREFIX,
            "env",
            f"LD_PRELOAD={library}",
            f"WITHHOLD_DIRECTORY={deployment.directory}",
            f"WITHHOLD_WRITE_SIZE={WRITE_SIZE}",
        )
        first = deployment.start_mount("first", prefix=prefix)
        second = deployment.start_mount("second")
        write_file(second / "journal", bytes(100))
        appender = os.open(first / "journal", os.O_RDWR | os.O_APPEND)
        writer = Worker(deployment)
        writer.check_code(f"journal = os.open({first / 'journal'!r}, os.O_WRONLY)")
        withheld_path = os.path.join(deployment.directory, "withheld")

        def finish_write():
            os.unlink(withheld_path)
            assert writer.receive_outcome() == str(WRITE_SIZE)

        write_file(os.path.join(deployment.directory, "armed"), b"")
        writer.send_code(f"os.pwrite(journal, bytes({WRITE_SIZE}), 0)")
        wait_until(lambda: os.path.exists(withheld_path), 60, "the reply")
        if IS_CONTROL:
            finish_write()
        os.truncate(second / "journal", 0)
        if not IS_CONTROL:
            finish_write()
        os.write(appender, b"record")
        return b"record", read_file(second / "journal")


run_scenario(append_after_truncation)
