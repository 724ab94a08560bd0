#!/usr/bin/env python3
"""The documented removal of the mount of `serve --mount` hangs.

The command comes from docs/configuration.md. A plain umount calls stat and fstatfs on the directory
first, and both wait for the stopped server.
--control passes --no-canonicalize, which omits both calls.
"""
import os
import pathlib
import re
import subprocess

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, wait_until

TIMEOUT_SECONDS = 20
MANUAL_PATH = pathlib.Path(__file__).resolve().parents[3] / "docs/configuration.md"


def check_unmount(workspace):
    mountpoint = workspace.get_path("mnt")
    os.mkdir(mountpoint)
    server = Server(workspace, options=["--mount", mountpoint, "--lease-seconds", "5"]).start()
    wait_until(lambda: os.path.ismount(mountpoint), description="the mount")
    server.stop()
    documented = re.search(r"`umount (.*)DIRECTORY`", MANUAL_PATH.read_text())[1].split()
    options = ["--no-canonicalize"] if IS_CONTROL else documented
    command = workspace.start_process(["umount", *options, mountpoint], "umount.log")
    try:
        actual = f"status={command.wait(TIMEOUT_SECONDS)}"
    except subprocess.TimeoutExpired:
        function = read_file(f"/proc/{command.pid}/wchan").decode()
        actual = f"umount waits in {function} after {TIMEOUT_SECONDS} s"
        subprocess.run(["umount", "-c", "-f", "-l", mountpoint], timeout=TIMEOUT_SECONDS)
    return actual == "status=0", "status=0", actual


run_scenario(check_unmount)
