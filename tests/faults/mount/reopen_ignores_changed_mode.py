#!/usr/bin/env python3
"""An open through /proc/self/fd succeeds after another client's chmod has denied it.

The LOOKUP of an open with O_PATH prepares a file that no OPEN takes. The reopen sends no LOOKUP, so
that file answers its permission check and its OPEN. With --control the chmod precedes the O_PATH.
With --failed-open an open with O_DIRECTORY, which fails, prepares that file.
With --trailing-slash a plain open of "secret/" does. With --same-buffer too, both calls have their
path in one buffer, and so the same arguments.
"""

import os
import sys
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

OPEN_CODE = """
import ctypes
libc, path_buffers = ctypes.CDLL(None, use_errno=True), []
def open_path(path):
    if not path_buffers or {has_own_buffers}:
        path_buffers.append(ctypes.create_string_buffer(4096))
    path_buffers[-1].value = path.encode()
    arguments = ctypes.c_long(-100), path_buffers[-1], *[ctypes.c_long(0)] * 4
    descriptor = libc.syscall(ctypes.c_long({call_number}), *arguments)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), path)
    return descriptor
""".format(
    has_own_buffers="--same-buffer" not in sys.argv,
    call_number=257 if os.uname().machine == "x86_64" else 56,  # openat
)


def reopen_file():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        os.chmod(deployment.directory, 0o755)
        for name in "public", "secret":
            write_file(other / name, b"data")
            os.chmod(other / name, 0o644)
        user = Worker(deployment)
        user.check_code(OPEN_CODE)
        user.check_code("os.setgid(1000); os.setuid(1000)")
        user.check_code(f"for _ in range(8): os.close(os.open({mount / 'public'!r}, os.O_RDONLY))")
        if IS_CONTROL:
            os.chmod(other / "secret", 0o600)
        user.check_code(f"secret = os.open({mount / 'secret'!r}, os.O_PATH)")
        if "--failed-open" in sys.argv:
            assert user.run_code(f"os.open({mount / 'secret'!r}, os.O_DIRECTORY)") == "ENOTDIR"
        if "--trailing-slash" in sys.argv:
            assert user.run_code(f"open_path({mount / 'secret/'!r})") == "ENOTDIR"
            time.sleep(0.05)  # The kernel keeps a lookup's attributes for two clock ticks.
        os.chmod(other / "secret", 0o600)
        write_file(other / "secret", b"password")
        code = "os.read(os.open(f'/proc/self/fd/{secret}', os.O_RDONLY), 100)"
        if "--trailing-slash" in sys.argv:
            code = "os.read(open_path(f'/proc/self/fd/{secret}'), 100)"
        return "EACCES", user.run_code(code)


run_scenario(reopen_file)
