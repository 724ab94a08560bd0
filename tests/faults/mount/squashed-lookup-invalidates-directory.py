#!/usr/bin/env python3
"""A stat by squashed root, which the server refuses, must not affect a user's working directory.

Linux 6.12 drops a directory entry whose revalidation fails with EACCES. With --control root makes
no call.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario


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
        if not IS_CONTROL:
            print("root's stat:", get_outcome(lambda: os.stat(path)))
        return [path] * 2, [job.run_code("os.getcwd()") for _ in range(2)]


run_scenario(look_up_as_root)
