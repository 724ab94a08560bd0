#!/usr/bin/env python3
"""After another client's chown has returned, the new owner may make an owner's calls by path.

Another process of the mount has just called `stat` on the file. --control waits 1.2 s after that.
"""

import os
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

USER_ID = 1000
CALLS = {
    "chmod": "os.chmod(path, 0o640)",
    "chgrp": f"os.chown(path, -1, {USER_ID})",
    "utime": "os.utime(path, (1, 1))",
    "unlink": "os.unlink(path)",
}


def call_as_new_owner():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        user = Worker(deployment)
        user.check_code(f"os.setgid({USER_ID}); os.setuid({USER_ID})")
        user.check_code("import ctypes; result = ctypes.CDLL(None).prctl(4, 1)")
        os.mkdir(other / "sticky")
        os.chmod(other / "sticky", 0o1777)
        outcomes = {}
        for name, call in CALLS.items():
            path = mount / f"sticky/{name}"
            write_file(other / f"sticky/{name}", b"record")
            os.stat(path)
            time.sleep(1.2 if IS_CONTROL else 0)
            os.chown(other / f"sticky/{name}", USER_ID, 0)
            outcomes[name] = user.run_code(f"path = {path!r}; {call}")
        return dict.fromkeys(CALLS, "success"), outcomes


run_scenario(call_as_new_owner)
