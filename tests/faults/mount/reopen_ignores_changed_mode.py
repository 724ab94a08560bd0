#!/usr/bin/env python3
"""An open through /proc/self/fd succeeds after another client's chmod has denied it.

The LOOKUP of an open with O_PATH prepares a file that no OPEN takes. The reopen sends no LOOKUP, so
that file answers its permission check and its OPEN. With --control the chmod precedes the O_PATH.
With --failed-open an open with O_DIRECTORY, which fails, prepares that file.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file


def reopen_file():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        os.chmod(deployment.directory, 0o755)
        for name in "public", "secret":
            write_file(other / name, b"data")
            os.chmod(other / name, 0o644)
        user = Worker(deployment)
        user.check_code("os.setgid(1000); os.setuid(1000)")
        user.check_code(f"for _ in range(8): os.close(os.open({mount / 'public'!r}, os.O_RDONLY))")
        if IS_CONTROL:
            os.chmod(other / "secret", 0o600)
        user.check_code(f"secret = os.open({mount / 'secret'!r}, os.O_PATH)")
        if "--failed-open" in sys.argv:
            assert user.run_code(f"os.open({mount / 'secret'!r}, os.O_DIRECTORY)") == "ENOTDIR"
        os.chmod(other / "secret", 0o600)
        write_file(other / "secret", b"password")
        code = "os.read(os.open(f'/proc/self/fd/{secret}', os.O_RDONLY), 100)"
        return "EACCES", user.run_code(code)


run_scenario(reopen_file)
