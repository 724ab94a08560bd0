#!/usr/bin/env python3
"""A stat by squashed root, which the server refuses, must not affect a user's working directory.

Linux 6.12 drops a directory entry whose revalidation fails with EACCES. Each call of root must
fail, also while the user keeps the kernel's attributes current. With --control root makes no call.
With --change root calls mkdir instead.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario

CALL_COUNT = 0 if IS_CONTROL else 200


def collect_outcomes(path):
    calls = [os.stat, os.listdir, os.chdir, lambda path: os.stat(f"{path}/.")]
    if "--change" in sys.argv:
        calls = [os.mkdir]
    return {get_outcome(lambda: call(path)) for call in calls for _ in range(CALL_COUNT)}


def look_up_as_root():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        os.mkdir(mount / "private", 0o700)
        os.chown(mount / "private", 1000, 1000)
        deployment.kill_server()
        deployment.server_options.remove("--no-root-squash")
        deployment.start_server()
        path = mount / "private/2027"
        job = Worker(deployment)
        job.check_code(f"os.setgid(1000); os.setuid(1000); os.mkdir({path!r}); os.chdir({path!r})")
        job.check_code("import threading\n"
                       "def poll_directory():\n"
                       "    while os.stat('.'): pass\n"
                       "threading.Thread(target=poll_directory, daemon=True).start()")
        other_outcomes = collect_outcomes(path) - {"EACCES"}
        directories = [job.run_code("os.getcwd()") for _ in range(2)]
        return (set(), [path] * 2), (other_outcomes, directories)


run_scenario(look_up_as_root)
