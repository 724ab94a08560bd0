#!/usr/bin/env python3
"""A mount whose path argument ends in "/." must serve. --control names the path without it.

With --current-directory the argument is ".". With --previous the program is that of 0.4.0.
"""

import os
import sys
import time

from harness import IS_CONTROL, PROGRAM, Deployment, read_file, run_scenario


def mount_at_dot():
    program = PROGRAM
    if "--previous" in sys.argv:
        program = os.path.join(os.environ["RANGEFS_0_4_0"], "build/rangefs")
    with Deployment() as deployment:
        path = os.path.join(deployment.directory, "m")
        os.mkdir(path)
        argument = path if IS_CONTROL else "." if "--current-directory" in sys.argv else path + "/."
        process = deployment.start_process(
            [program, "mount", f"127.0.0.1:{deployment.port}", argument], "mount", cwd=path)
        time.sleep(3)
        output = read_file(f"{deployment.directory}/mount.log")
        wait_channel = read_file(f"/proc/{process.pid}/wchan").decode()
        return "mounted", "mounted" if b"mounted " in output else f"in {wait_channel}: {output}"


run_scenario(mount_at_dot, 20)
