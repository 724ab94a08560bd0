#!/usr/bin/env python3
"""`serve --mount` hangs if it starts in its mountpoint with `--data-dir ../data`.

The absolute path of the data directory leads through the mountpoint. The mount covers that before
it connects, and then waits for itself to resolve the server's socket and its key file.
With --link `--data-dir` is a symbolic link with such a target, and the server must refuse it.
With --control the path of the data directory is absolute.
"""

import os
import sys

import common
from harness import IS_CONTROL, PROGRAM, Worker, is_mounted, run_scenario, wait_until


def write_through_server_mount():
    workspace = common.Workspace()
    try:
        workspace.start_process = workspace.spawn_process
        mountpoint = workspace.get_path("ledgers")
        os.mkdir(mountpoint)
        workspace.mountpoints.append(mountpoint)
        data_directory = workspace.get_path("data") if IS_CONTROL else "../data"
        is_linked = "--link" in sys.argv
        if is_linked:
            os.mkdir(workspace.get_path("data"))
            data_directory = workspace.get_path("link")
            os.symlink("data" if IS_CONTROL else "ledgers/../data", data_directory)
        command = [PROGRAM, "serve", "--data-dir", data_directory, "--mount", mountpoint]
        command += ["--listen", f"127.0.0.1:{common.find_free_port()}", "--no-root-squash"]
        command += ["--log-size-mib", "64", "--threads", "2"]
        server = workspace.spawn_process(command, "server", cwd=mountpoint)
        wait_until(
            lambda: is_mounted(mountpoint) or server.poll() is not None,
            60,
            "the mountpoint is covered",
        )
        if server.poll() is not None:
            with open(workspace.get_path("server.log")) as log:
                output = log.read()
            is_refused = is_linked and not IS_CONTROL and "leads through mount=" in output
            return "success", "success" if is_refused else output
        return "success", Worker(workspace).run_code(f"os.mkdir({mountpoint + '/jobs'!r})", 20)
    finally:
        workspace.close()


run_scenario(write_through_server_mount)
