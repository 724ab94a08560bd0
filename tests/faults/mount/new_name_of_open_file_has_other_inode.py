#!/usr/bin/env python3
"""The new name of an open file leads to a second inode, which gets no events and cannot be opened.

The mount cannot trace its callers. A program has a log open, and another client renames it. An
inotify watch that is then added by the new name misses the program's writes. With --bind a bind
mount of the new name gives ESTALE for each open. With --control the local mount renames the log.
With --known the mount has used the new name before, and the watch is added again after ESTALE.
"""

import ctypes
import os
import select
import sys

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, get_outcome, read_file, run_scenario

IN_MODIFY = 2
MS_BIND = 4096
libc = ctypes.CDLL(None)


def use_new_name():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        bind_path = deployment.get_path("bound")
        os.mknod(bind_path)
        log = os.open(mount / "log", os.O_WRONLY | os.O_CREAT)
        os.write(log, b"first,")
        if "--known" in sys.argv:
            os.mknod(mount / "log.1")
        os.stat(mount / "log")
        renamer = mount if IS_CONTROL else other
        os.rename(renamer / "log", renamer / "log.1")
        new_path = os.fsencode(mount / "log.1")
        if "--bind" in sys.argv:
            assert libc.mount(new_path, os.fsencode(bind_path), None, MS_BIND, None) == 0
            deployment.mountpoints.append(bind_path)
            return [b"first,"] * 3, [get_outcome(lambda: read_file(bind_path)) for _ in range(3)]
        watcher = libc.inotify_init()
        attempts = range(2 if "--known" in sys.argv else 1)
        assert any(libc.inotify_add_watch(watcher, new_path, IN_MODIFY) > 0 for _ in attempts)
        os.write(log, b"second")  # The kernel queues the event before this returns.
        return "an event", "an event" if select.select([watcher], [], [], 0)[0] else "no event"


run_scenario(use_new_name)
