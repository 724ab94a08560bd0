#!/usr/bin/env python3
"""A kernel client that has lost nothing is fenced, and no remount ends that.

A host unlocks and closes a file. The server crashes at once and restarts. The host unmounts it
before its next renewal, so that its DESTROY_CLIENTID names a client ID of the previous instance.
Another client waits for the grace period and locks that file. The host then mounts the server
again. With --control it uses the mount between the restart and the unmount.
"""

import time

import rangefs
from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest, read_recommended_options

ATTEMPT_COUNT = 6
UPDATE_STATEMENTS = """
import fcntl
ledger = os.open("ledger", os.O_RDWR | os.O_CREAT, 0o666)
fcntl.lockf(ledger, fcntl.LOCK_EX)
os.write(ledger, b"record")
fcntl.lockf(ledger, fcntl.LOCK_UN)
os.close(ledger)
"""


def unmount_server(guest: KernelGuest) -> None:
    guest.check_code("os.chdir('/'); assert ctypes.CDLL(None).umount(MOUNTPOINT.encode()) == 0")
    time.sleep(1)


def check_remounts() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash", lease_seconds=12) as server:
        guest = KernelGuest(server)
        guest.mount_server(server.port, read_recommended_options())
        guest.check_code(UPDATE_STATEMENTS)
        outcomes = []
        # A renewal can precede the unmount, and the close can be durable before the crash.
        for _ in range(ATTEMPT_COUNT):
            guest.run_code(UPDATE_STATEMENTS)
            if "EIO" not in outcomes:
                server.kill()
                server.start()
            if IS_CONTROL:
                guest.check_code("os.statvfs('.')")
            unmount_server(guest)
            with rangefs.Client(f"127.0.0.1:{server.port}") as client:
                client.open("/ledger", "r+").lock(0, 1, timeout=60).release()
            guest.mount_server(server.port, read_recommended_options())
            outcomes.append(guest.run_code(UPDATE_STATEMENTS) or "success")
        print(server.run_admin("fences").stdout)
        expected = ["success"] * ATTEMPT_COUNT
        return outcomes == expected, f"an update after each remount: {expected}", str(outcomes)


run_scenario(check_remounts, timeout=150)
