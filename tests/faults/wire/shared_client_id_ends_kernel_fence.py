#!/usr/bin/env python3
"""After a restart, the unmount of a second mount ends the fence of a first one with its client ID.

A host loses a lock while its proxy stalls, and mounts the server at another port meanwhile. The
first mount recovers, so both have one client ID. The server restarts, and the second mount is
unmounted before the first has reconnected. The former holder's rename then replaces the next
holder's ledger. With --recovered the second mount is used between the restart and its unmount.
With --control it stays mounted.
"""

import sys
import time

import rangefs
from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest, TcpProxy

LEASE_SECONDS = 8
LOCK_STATEMENTS = """
import fcntl
guard = os.open("guard", os.O_RDWR | os.O_CREAT, 0o666)
fcntl.lockf(guard, fcntl.LOCK_EX)
with open("draft", "w") as draft:
    draft.write("former holder")
"""
CREATE_EXPRESSION = "os.close(os.open('report', os.O_WRONLY | os.O_CREAT))"


def check_ledger() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash", lease_seconds=LEASE_SECONDS) as server:
        address = f"127.0.0.1:{server.port}"
        proxy = TcpProxy(("127.0.0.1", server.port))
        guest = KernelGuest(server)
        guest.mount_server(proxy.port)
        guest.check_code(LOCK_STATEMENTS)
        proxy.is_forwarding.clear()
        with rangefs.Client(address) as client, client.open("guard", "r+").lock(timeout=60):
            client.open("ledger", "x+").write(0, b"next holder")
        guest.check_code(f"mount_nfs({server.port}, 'vers=4.2,write=wait', '/run/second')")
        proxy.is_forwarding.set()
        assert guest.run_code(CREATE_EXPRESSION) == "EIO"

        proxy.is_forwarding.clear()
        server.kill()
        server.start()
        if "--recovered" in sys.argv:
            guest.check_code("os.statvfs('/run/second')")
        if not IS_CONTROL:
            guest.check_code("assert ctypes.CDLL(None).umount(b'/run/second') == 0")
        time.sleep(1)
        print(server.run_admin("fences").stdout)
        proxy.is_forwarding.set()
        outcome = guest.run_code("os.rename('draft', 'ledger')") or "success"
        with rangefs.Client(address) as client:
            contents = client.open("ledger", "r").read(0, 100)
        return contents == b"next holder", "next holder", f"{contents}; the rename: {outcome}"


run_scenario(check_ledger, timeout=150)
