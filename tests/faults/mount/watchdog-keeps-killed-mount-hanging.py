#!/usr/bin/env python3
"""Before Linux 6.9, a mount that is killed while it refreshes a size never exits, and calls hang.

Nothing is mapped. A program has a file open, and waits for a lock in it. Another client appends to
that file, so the mount refreshes the kernel's size. Only the mount process is killed.
The fault shows only with `scripts/test-kernel-mount --linux-6.1`.

--control   nobody appends
"""

import contextlib
import fcntl
import glob
import os
import signal
import time

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    has_exited,
    read_file,
    run_scenario,
    set_lock,
    wait_until,
    write_file,
)


def is_waiting_for_itself(mount):
    for path in glob.glob(f"/proc/{mount.process.pid}/task/*/stack"):
        with contextlib.suppress(OSError):
            if b"fuse_lookup" in (stack := read_file(path)) or b"fuse_dentry_revalidate" in stack:
                return True
    return False


def find_watchdog(mount):
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError):
            process_id, name, _, parent_id = read_file(path).split()[:4]
            if name == b"(rangefs-watch)" and int(parent_id) == mount.process.pid:
                return int(process_id)
    return None


def kill_mount_during_refresh():
    with Deployment() as deployment:
        other = deployment.start_mount("other")
        write_file(other / "ledger", b"record")
        writer = os.open(other / "ledger", os.O_RDWR | os.O_APPEND)
        set_lock(writer, fcntl.F_WRLCK)
        mount = deployment.start_mount("distant", deployment.start_proxy(0.5)[0])
        watchdog_id = wait_until(lambda: find_watchdog(mount))
        program = Worker(deployment)
        program.check_code(f"ledger = os.open({mount / 'ledger'!r}, os.O_RDWR)")
        program.send_code("set_lock(ledger, fcntl.F_WRLCK)")
        time.sleep(2)
        if not IS_CONTROL:
            os.write(writer, b"record")
            wait_until(lambda: is_waiting_for_itself(mount))
            time.sleep(0.1)  # The mount has read its own request, and waits for the server.
        mount.process.kill()
        has_mount_exited = has_exited(mount.process, 15)
        has_call_ended = program.receive_outcome(1) != "timeout"
        program.process.kill()
        actual = has_mount_exited, has_call_ended, has_exited(program.process, 5)
        if not has_mount_exited:
            os.kill(watchdog_id, signal.SIGKILL)
            print("after the watchdog's end, the mount exits:", has_exited(mount.process, 10))
        text = "mount exited={}, call ended={}, SIGKILL ended the program={}"
        return text.format(True, True, True), text.format(*actual)


run_scenario(kill_mount_during_refresh)
