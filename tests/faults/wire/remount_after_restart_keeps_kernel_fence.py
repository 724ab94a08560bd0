#!/usr/bin/env python3
"""No remount ends a kernel client's fence if its first unmount closely follows a server restart.

A host loses a lock and is fenced. The server restarts, and the host unmounts it before its next
renewal, so that its DESTROY_CLIENTID names a client ID of the previous instance. The host then
mounts the server twice. With --control it uses the mount between the restart and the unmount.
"""

import signal
import time

import rangefs
from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest

LEASE_SECONDS = 8
LOCK_STATEMENTS = """
import fcntl
ledger = os.open("ledger", os.O_RDWR | os.O_CREAT, 0o666)
fcntl.lockf(ledger, fcntl.LOCK_EX)
"""
CREATE_EXPRESSION = "os.close(os.open('report', os.O_WRONLY | os.O_CREAT))"


def take_lock_from_guest(server: Server, guest: KernelGuest) -> None:
    guest.emulator.send_signal(signal.SIGSTOP)
    with rangefs.Client(f"127.0.0.1:{server.port}") as client:
        client.open("/ledger", "r+").lock(0, 1, timeout=60).release()
    guest.emulator.send_signal(signal.SIGCONT)
    assert guest.run_code(CREATE_EXPRESSION) == "EIO"


def unmount_server(guest: KernelGuest) -> None:
    guest.check_code("os.chdir('/'); assert ctypes.CDLL(None).umount(MOUNTPOINT.encode()) == 0")
    time.sleep(1)


def check_remounts() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash", lease_seconds=LEASE_SECONDS) as server:
        guest = KernelGuest(server)
        guest.mount_server(server.port)
        guest.check_code(LOCK_STATEMENTS)
        take_lock_from_guest(server, guest)
        guest.run_code("os.close(ledger)")
        server.kill()
        server.start()
        if IS_CONTROL:
            guest.check_code("os.statvfs('.')")
        outcomes = []
        for _ in range(2):
            unmount_server(guest)
            guest.mount_server(server.port)
            outcomes.append(guest.run_code(CREATE_EXPRESSION) or "success")
        print(server.run_admin("fences").stdout)
        expected = ["success", "success"]
        return outcomes == expected, f"a creation after each remount: {expected}", str(outcomes)


run_scenario(check_remounts, timeout=150)
