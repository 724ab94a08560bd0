#!/usr/bin/env python3
"""mount.rangefs must accept each generic option of mount(8), and each state of the mountpoint.

With --mountpoints it checks the states, and otherwise the options. It has no control.
"""

import os
import shutil
import signal
import subprocess
import sys

from harness import (
    PROGRAM,
    SCRIPT_DIRECTORY,
    Deployment,
    get_outcome,
    read_file,
    run_scenario,
    wait_until,
    write_file,
)

HELPER_PATH = os.path.join(SCRIPT_DIRECTORY, "../../../packaging/mount.rangefs")
INEFFECTIVE_OPTIONS = """defaults auto noauto nofail _netdev comment=text user nouser users nousers
    owner noowner group nogroup x-systemd.automount X-mount.mkdir atime diratime nodiratime relatime
    norelatime strictatime nostrictatime lazytime nolazytime iversion noiversion mand nomand silent
    loud async suid dev exec symfollow""".split()
VISIBLE_OPTIONS = "rw ro sync dirsync noatime nosuid nodev noexec nosymfollow".split()


class Helper:
    """An installed mount.rangefs, which finds the program in ../bin."""

    def __init__(self, deployment):
        for name in ("bin", "sbin"):
            os.mkdir(os.path.join(deployment.directory, name))
        os.symlink(PROGRAM, os.path.join(deployment.directory, "bin/rangefs"))
        self.path = shutil.copy(HELPER_PATH, os.path.join(deployment.directory, "sbin"))
        self.source = f"127.0.0.1:{deployment.port}"

    def run_mount(self, path, options="rw"):
        return subprocess.run([self.path, self.source, path, "-o", options]).returncode


def list_mount_options(path):
    """Returns the options of each mount at `path`."""
    with open("/proc/self/mounts") as mounts:
        rows = [line.split() for line in mounts]
    return [row[3].split(",") for row in rows if row[1] == path]


def check_options(deployment, helper):
    failures = []
    reference = deployment.start_mount("reference")
    write_file(reference / "ledger", b"data")
    os.symlink("ledger", reference / "link")
    for index, options in enumerate([",".join(INEFFECTIVE_OPTIONS), *VISIBLE_OPTIONS]):
        path = os.path.join(deployment.directory, f"mount{index}")
        os.mkdir(path)
        if helper.run_mount(path, options) != 0:
            failures.append(f"{options} is refused")
            continue
        if options in VISIBLE_OPTIONS and options not in list_mount_options(path)[0]:
            failures.append(f"{options} is ignored")
        outcome = get_outcome(lambda: read_file(os.path.join(path, "link")))
        if outcome != ("ELOOP" if options == "nosymfollow" else b"data"):
            failures.append(f"{options}: reading a symbolic link gives {outcome}")
        subprocess.run(["umount", "--lazy", path], check=True)
    return [], failures


def check_mountpoints(deployment, helper):
    def mount_and_read(path, options="rw"):
        status = helper.run_mount(path, options)
        contents = get_outcome(lambda: read_file(os.path.join(path, "ledger")))
        return status, contents, len(list_mount_options(os.path.realpath(path)))

    running, killed = deployment.start_mount("running"), deployment.start_mount("killed")
    write_file(running / "ledger", b"data")
    killed.process.kill()
    killed.process.wait()
    wait_until(lambda: get_outcome(lambda: os.statvfs(killed.path)) == "ENOTCONN", 30, "its end")
    os.chdir(deployment.directory)
    for name in ("full", "target"):
        os.mkdir(name)
    for name in ("file", "full/ledger"):
        write_file(name, b"local")
    os.symlink("target", "link")
    running.process.send_signal(signal.SIGSTOP)
    os.waitpid(running.process.pid, os.WUNTRACED)
    stopped_status = helper.run_mount(running.path)
    running.process.send_signal(signal.SIGCONT)
    mounted = (0, b"data", 1)
    results = {
        "missing": ((32, "ENOENT", 0), mount_and_read("missing")),
        "a file": ((32, "ENOTDIR", 0), mount_and_read("file")),
        "not empty": (mounted, mount_and_read("full/")),
        "a symbolic link": (mounted, mount_and_read("link")),
        "mounted through a symbolic link": (mounted, mount_and_read("link")),
        "mounted": (mounted, mount_and_read(running.path, "rw,nosuid")),
        "mounted and stopped": (0, stopped_status),
        "mounted without ro": ((32, b"data", 1), mount_and_read(running.path, "ro")),
        "remount": ((32, b"data", 1), mount_and_read(running.path, "rw,remount")),
        "killed": (mounted, mount_and_read(killed.path)),
    }
    for name in ("full", "target"):
        subprocess.run(["umount", "--lazy", name])
    return {}, {name: actual for name, (expected, actual) in results.items() if actual != expected}


def check_helper():
    with Deployment() as deployment:
        check = check_mountpoints if "--mountpoints" in sys.argv else check_options
        return check(deployment, Helper(deployment))


run_scenario(check_helper)
