#!/usr/bin/env python3
"""getcwd must give a moved directory's new path once a process of the mount has used that path.

The first use is a mkdir that fails with EEXIST, as in `mkdir -p`. With --repeat the same mkdir runs
three times. With --control the first use is a stat. With --untraceable the callers are outside the
mount's PID namespace. With --concurrent getcwd runs during 2,000 repetitions of the mkdir.
"""

import os
import subprocess
import sys

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, get_outcome, run_scenario


def use_moved_directory():
    with Deployment() as deployment:
        prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
        first = deployment.start_mount("first", prefix=prefix)
        second = deployment.start_mount("second")
        os.makedirs(first / "inbox/batch")
        os.mkdir(first / "done")
        os.chdir(first / "inbox/batch")
        os.rename(second / "inbox/batch", second / "done/batch")
        path = first / "done/batch"
        if "--repeat" in sys.argv and not IS_CONTROL:
            subprocess.run(["perl", "-e", "mkdir $ARGV[0] for 1..3", path], cwd="/", check=True)
        elif not IS_CONTROL:
            os.makedirs(path, exist_ok=True)
        if "--concurrent" in sys.argv and not IS_CONTROL:
            command = ["perl", "-e", "mkdir $ARGV[0] for 1..2000", path]
            process = deployment.start_process(command, cwd="/")
            while process.poll() is None:
                if (outcome := get_outcome(os.getcwd)) != path:
                    return path, outcome
        os.stat(path)
        return path, get_outcome(os.getcwd)


run_scenario(use_moved_directory)
