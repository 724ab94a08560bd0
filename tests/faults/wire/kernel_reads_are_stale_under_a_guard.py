#!/usr/bin/env python3
"""With the manual's mount options, a kernel client's lock in one file does not guard another.

A program keeps `ledger` open for reading and `journal` for writing, and uses them only under the
lock of `guard`. It must read what the previous holder has written, its own writes must be at the
server by its unlock, and after the loss of its lock a read must fail instead of returning cached
bytes. With --read-write it opens `ledger` for writing too. Linux then ignores that file's change
attribute. --options=LIST replaces the manual's options. With --control the program opens `ledger`
under each lock, and keeps its locks.
"""

import re
import sys

import rangefs
from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import KernelGuest, read_recommended_options

GUEST_STATEMENTS = """
import fcntl
guard, journal = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("guard", "journal"))
ledger = os.open("ledger", access_mode | os.O_CREAT)

def replace_record(record, reopens):
    fcntl.lockf(guard, fcntl.LOCK_EX, 4096)
    descriptor = os.open("ledger", access_mode) if reopens else ledger
    previous = os.pread(descriptor, 5, 0)
    os.pwrite(journal, record, 0)
    if reopens:
        os.close(descriptor)
    fcntl.lockf(guard, fcntl.LOCK_UN, 4096)
    return previous
"""


def check_guarded_file() -> tuple[bool, list, list]:
    options = dict(re.findall("--(options)=(.*)", "\n".join(sys.argv))).get("options")
    with Server("--log-size-mib", "32", "--no-root-squash") as server:
        guest = KernelGuest(server)
        guest.mount_server(server.port, options or read_recommended_options())
        access_mode = "O_RDWR" if "--read-write" in sys.argv else "O_RDONLY"
        guest.check_code(f"access_mode = os.{access_mode}{GUEST_STATEMENTS}")
        client_id = re.search(r"\b[0-9a-f]{16}\b", server.run_admin("clients").stdout)[0]
        client = rangefs.Client(f"127.0.0.1:{server.port}", delegations=False)
        guard, ledger, journal = (client.open(name) for name in ("guard", "ledger", "journal"))
        expected, actual = [], []
        for index in range(3):
            with guard.lock(0, 4096):
                ledger.write(0, b"desk%d" % index)
            actual.append(guest.run_code(f"replace_record(b'host{index}', {IS_CONTROL})"))
            with guard.lock(0, 4096):
                actual.append(journal.read(0, 5))
            expected += [b"desk%d" % index, b"host%d" % index]
        if not IS_CONTROL:
            guest.check_code("fcntl.lockf(guard, fcntl.LOCK_EX, 4096); os.pread(ledger, 5, 0)")
            server.run_admin("revoke", client_id).check_returncode()
            guest.run_code("os.statvfs('.').f_bsize")
            with guard.lock(0, 4096):
                ledger.write(0, b"later")
            outcome = guest.run_code("os.pread(ledger, 5, 0)")
            actual.append("an error" if outcome in ("EIO", "EBADF") else outcome)
            expected.append("an error")
        for resource in (journal, ledger, guard, client):
            resource.close()
        return actual == expected, expected, actual


run_scenario(check_guarded_file, timeout=115)
