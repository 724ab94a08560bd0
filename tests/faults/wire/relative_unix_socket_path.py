#!/usr/bin/env python3
"""A relative `unix:` path in the settings file starts at the working directory, not at the file's.

The control runs the server in the file's directory.
"""

import os
import sys

from harness import IS_CONTROL, PYTHON_PACKAGE_DIRECTORY, Server, run_scenario


def check_socket() -> tuple[bool, str, str]:
    sys.path.insert(0, PYTHON_PACKAGE_DIRECTORY)
    import rangefs

    config = 'listen = "unix:a.sock"\n[[client]]\nnetwork = "unix:a.sock"\n'
    server = Server("--log-size-mib", "32", config=config)
    os.chdir(server.directory if IS_CONTROL else "/dev/shm")
    with server:
        path = server.directory / "a.sock"
        if not path.exists():
            return False, str(path), os.path.abspath("a.sock")
        with rangefs.Client(f"unix:{path}") as client:
            client.make_directory("/allowed")
        return True, str(path), str(path)


run_scenario(check_socket)
