#!/usr/bin/env python3
"""A path gives ESTALE if another client has just renamed two of its components.

The mount runs in a PID namespace of its own, so it takes the first LOOKUP of each new name for the
target of a rename, and fails it. The kernel repeats a call only once.
With --symlink a symbolic link leads from one renamed directory to its renamed sibling.
With --control the mount can trace its callers.
"""

import os
import sys

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    get_outcome,
    run_scenario,
    write_file,
)


def use_moved_paths():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=() if IS_CONTROL else UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        calls = {
            "stat": os.stat,
            "open": lambda path: os.close(os.open(path, os.O_RDONLY)),
            "mkdir": lambda path: os.mkdir(os.path.dirname(path) + "/new"),
            "unlink": os.unlink,
        }
        failures = {}
        for name, call in calls.items():
            os.makedirs(other / f"{name}/staging/incoming")
            write_file(other / f"{name}/staging/incoming/data", b"data")
            os.stat(mount / f"{name}/staging/incoming/data")
            os.rename(other / f"{name}/staging/incoming", other / f"{name}/staging/complete")
            os.rename(other / f"{name}/staging", other / f"{name}/release")
            outcome = get_outcome(lambda: call(mount / f"{name}/release/complete/data"))
            if isinstance(outcome, str):
                failures[name] = outcome
        return "failed calls: {}", f"failed calls: {failures}"


def follow_link_between_moved_directories():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=() if IS_CONTROL else UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        for name in "programs", "data":
            os.mkdir(other / f"{name}.new")
            os.stat(mount / f"{name}.new")
            os.rename(other / f"{name}.new", other / name)
        os.symlink("../data", other / "programs/data")
        return [], get_outcome(lambda: os.listdir(mount / "programs/data"))


run_scenario(follow_link_between_moved_directories if "--symlink" in sys.argv else use_moved_paths)
