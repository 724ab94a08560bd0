"""A program that holds an fcntl lock on the mount of `serve --mount`."""

import os
import subprocess
import sys

from group_harness import HarnessError, call_with_timeout, rangefs, wait_until

LEASE_SECONDS = 90 if "--default-lease" in sys.argv else 10
HOLDER_PROGRAM = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o666)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 4096, 0)
for line in sys.stdin:
    try:
        os.pwrite(descriptor, line.encode(), 0)
        os.fsync(descriptor)
        print("written", flush=True)
    except OSError as error:
        print(error, flush=True)
"""


def request_write(holder, timeout=10):
    print("posted", file=holder.stdin, flush=True)
    return call_with_timeout(lambda: holder.stdout.readline().strip(), timeout)


def check_write(holder):
    if (result := request_write(holder)) != "written":
        raise HarnessError(f"the holder's write failed during the set-up: {result!r}")


def create_mountpoint(group):
    mountpoint = group.directory / "ledgers"
    mountpoint.mkdir()
    group.mountpoints.append(mountpoint)
    return mountpoint


def start_holder(group, mountpoint):
    wait_until(lambda: os.path.ismount(mountpoint), "the mount on the server host")
    holder = group.processes["holder"] = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, mountpoint / "ledger"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    check_write(holder)
    return holder


def check_lock_is_held(group, holder, **client_options):
    """Returns (is_correct, expected, actual)."""

    def lock_record():
        ledger = group.connect_client(**client_options).open("ledger", timeout=LEASE_SECONDS + 5)
        ledger.lock(0, 4096, timeout=LEASE_SECONDS + 5)
        return "granted"

    lock_result = call_with_timeout(lock_record, 2 * LEASE_SECONDS + 15)
    write_result = request_write(holder)
    for name in "ab":
        health = group.run_command(name, "admin", "health")
        print(f"admin health on {name}: status {health.returncode}")
    return (
        isinstance(lock_result, rangefs.WaitTimeoutError) and write_result == "written",
        "the conflicting lock times out, and the holder's write succeeds",
        f"the conflicting lock: {lock_result!r}; the holder's write: {write_result!r}",
    )
