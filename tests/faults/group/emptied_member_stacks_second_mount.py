#!/usr/bin/env python3
"""A member that restarts with an empty data directory must not mount over its running mount.

It must start the next mount when that one ends. A program that has run since before the restart and
a later one must exclude each other and lose no update. With --old-image the directory is an image
from before the mount's start. With --control it stays.
"""

import os
import pathlib
import signal
import sys

from group_harness import IS_CONTROL, run_scenario, wait_until
from host_mount_holder import check_write, create_mountpoint, start_holder

INCREMENT_COUNT = 200
WORKER_PROGRAM = """
import fcntl, os, sys, time
path, start_path, increment_count = sys.argv[1:]
descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
print("ready", flush=True)
while not os.path.exists(start_path):
    time.sleep(0.01)
for _ in range(int(increment_count)):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 12, 0)
    os.pwrite(descriptor, b"%12d" % (int(os.pread(descriptor, 12, 0) or 0) + 1), 0)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 12, 0)
# The locks of one process never conflict, whichever descriptor it uses.
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 4096 + os.getpid())
fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 4096 + os.getpid())
"""


def start_worker(group, name, mountpoint):
    arguments = [mountpoint / "counter", group.directory / "start", str(INCREMENT_COUNT)]
    group.start_process(name, [sys.executable, "-c", WORKER_PROGRAM, *arguments])
    wait_until(lambda: "ready" in group.read_log(name), name)


def list_mount_devices(mountpoint):
    rows = map(str.split, pathlib.Path("/proc/self/mountinfo").read_text().splitlines())
    return [row[2] for row in rows if row[4] == str(mountpoint)]


def run_test(group):
    mountpoint = create_mountpoint(group)
    group.mountpoints.append(mountpoint)  # The clean-up also removes a second mount.
    group.write_config("abc")
    group.start_etcd()
    group.start_members("ab")
    if "--old-image" in sys.argv:
        group.start_members("c")
        group.wait_for_primary()
        group.stop_members("c")
        group.copy_data("c", "image")
    group.serve_options = [f"--mount={mountpoint}"]
    group.start_members("c")
    group.move_primary("a")
    holder = start_holder(group, mountpoint)
    start_worker(group, "earlier", mountpoint)
    devices = list_mount_devices(mountpoint)
    process_id = int((group.directory / "c/mount.lock").read_text().split()[0])
    group.stop_members("c")
    if not IS_CONTROL:
        group.copy_data("image", "c") if "--old-image" in sys.argv else group.delete_data("c")
    group.start_members("c")
    group.move_primary("c")
    check_write(holder)
    start_count = group.read_log("c").count("with process")
    if start_count != 1 or list_mount_devices(mountpoint) != devices:
        return False, "one mount process", f"{start_count=} {list_mount_devices(mountpoint)}"
    start_worker(group, "later", mountpoint)
    (group.directory / "start").touch()
    statuses = [group.processes[name].wait(90) for name in ("earlier", "later")]
    count = int((mountpoint / "counter").read_bytes())
    if statuses != [0, 0] or count != 2 * INCREMENT_COUNT:
        return False, f"statuses=[0, 0] count={2 * INCREMENT_COUNT}", f"{statuses=} {count=}"
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: list_mount_devices(mountpoint) not in ([], devices), "the next mount")
    mount_count = len(list_mount_devices(mountpoint))
    return mount_count == 1, "mount_count=1", f"{mount_count=}"


run_scenario(run_test)
