#!/usr/bin/env python3
"""A bind mount or O_PATH descriptor of a file gives ESTALE for ever after another client's rename.

The mount runs in a PID namespace of its own, so it takes the LOOKUP of the new name for the target
of a rename, and gives the file a new node ID. Neither reference has a name to look up again.
With --open the file is also open under its new name.
With --control the mount can trace its callers.
"""

import os
import subprocess
import sys

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    get_outcome,
    read_file,
    run_scenario,
    write_file,
)


def reopen_moved_file():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=() if IS_CONTROL else UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        bound_path = deployment.get_path("bound")
        write_file(bound_path, b"")
        write_file(other / "source", b"data")
        subprocess.run(["mount", "--bind", mount / "source", bound_path], check=True, timeout=30)
        try:
            descriptor = os.open(mount / "source", os.O_PATH)
            os.rename(other / "source", other / "target")
            os.stat(mount / "target")
            if "--open" in sys.argv:
                os.open(mount / "target", os.O_RDONLY)
            paths = bound_path, f"/proc/self/fd/{descriptor}"
            return [b"data"] * 2, [get_outcome(lambda: read_file(path)) for path in paths]
        finally:
            subprocess.run(["umount", "--lazy", bound_path], check=True, timeout=30)


run_scenario(reopen_moved_file)
