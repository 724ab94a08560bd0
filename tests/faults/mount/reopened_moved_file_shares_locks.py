#!/usr/bin/env python3
"""A moved file's old reference and its new name share one inode while either is open.

The mount runs in a PID namespace of its own, so the LOOKUP of the new name gives the file a second
node ID. The test alternates between the two. With --control the mount can trace its callers.
"""

import fcntl
import os

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    get_outcome,
    read_file,
    run_scenario,
    write_file,
)


def lock_file(path):
    with open(path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def alternate_references():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=() if IS_CONTROL else UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        write_file(other / "source", b"")
        old_path = f"/proc/self/fd/{os.open(mount / 'source', os.O_PATH)}"
        os.rename(other / "source", other / "target")
        os.stat(mount / "target")
        expected, outcomes = [], []
        for index in range(1, 4):
            data = b"%d" % index * index
            write_file(other / "target", data)
            with open(old_path, "rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                outcomes += [file.read(), get_outcome(lambda: lock_file(mount / "target"))]
                fcntl.flock(file, fcntl.LOCK_UN)
            outcomes.append(read_file(mount / "target"))
            expected += [data, "EAGAIN", data]
        return expected, outcomes


run_scenario(alternate_references)
