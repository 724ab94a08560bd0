#!/usr/bin/env python3
"""A killed mount must be replaced in one step, and must stay if its successor cannot start.

A process looks for a file of the covered directory without pause, while the mount is killed and
started again, first with an unreachable server and then with an invalid option. Afterwards one
mount is at that path, and its parent's propagation is unchanged. With --shared the parent mount is
shared, and the process is in another mount namespace. With --covered the mountpoint is itself a
mount, which needs another method before Linux 6.5. With --control the mount is not killed.
"""

import os
import subprocess
import sys

from harness import (IS_CONTROL, PROGRAM, Deployment, find_free_port, get_outcome, read_file,
                     run_scenario, wait_until, write_file)

RESTART_COUNT = 0 if IS_CONTROL else 5
IS_SHARED = "--shared" in sys.argv
IS_COVERED = "--covered" in sys.argv
PROBE_CODE = """
import os, sys
print(flush=True)
while not os.access(sys.argv[1], os.F_OK):
    pass
"""


def list_propagation_types(path, process_id="self"):
    command = ["findmnt", "--tab-file", f"/proc/{process_id}/mountinfo", "--noheadings", "--raw",
               "--output", "TARGET,PROPAGATION"]
    rows = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    return [propagation for target, propagation in rows if target == path]


def restart_mount(deployment, process, path):
    process.kill()
    process.wait()
    server = f"127.0.0.1:{deployment.port}"
    for address, option in (f"127.0.0.1:{find_free_port()}", "connect_timeout=1"), (server, "bad"):
        assert deployment.start_process([PROGRAM, "mount", address, path, "-o", option],
                                        "failed").wait() == 1
    process = deployment.start_process([PROGRAM, "mount", server, path], "restarted")
    wait_until(lambda: get_outcome(lambda: os.listdir(path)) == ["remote"], 60, "it is mounted")
    return process


def restart_under_probe():
    with Deployment() as deployment:
        parent = os.path.join(deployment.directory, "parent")
        propagation = "shared" if IS_SHARED else "private"
        os.mkdir(parent)
        subprocess.run(["mount", "-t", "tmpfs", f"--make-{propagation}", "x", parent], check=True)
        os.makedirs(f"{parent}/directory/mount")
        if IS_COVERED:
            subprocess.run(["mount", "-t", "tmpfs", "x", f"{parent}/directory/mount"], check=True)
        write_file(f"{parent}/directory/mount/local", b"")
        mount = deployment.start_mount("parent/directory/mount")
        wait_until(lambda: not os.path.exists(mount / "local"), 20, "it covers the directory")
        write_file(mount / "remote", b"first")
        prefix = ["unshare", "--mount", "--propagation", "slave"] if IS_SHARED else []
        probe = deployment.start_process(
            [*prefix, sys.executable, "-c", PROBE_CODE, mount / "local"], stdout=subprocess.PIPE)
        probe.stdout.readline()
        process = mount.process
        for _ in range(RESTART_COUNT):
            process = restart_mount(deployment, process, mount.path)
        if probe.poll() is not None:
            return "the covered directory is never visible", "it was visible"
        write_file(mount / "remote", b"second")
        return (b"second", [propagation], 1 + IS_COVERED, 1 + IS_COVERED), (
            read_file(f"/proc/{probe.pid}/root{mount / 'remote'}"),
            list_propagation_types(parent),
            len(list_propagation_types(mount.path)),
            len(list_propagation_types(mount.path, probe.pid)),
        )


run_scenario(restart_under_probe)
