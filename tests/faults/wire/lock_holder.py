"""A library client in its own process that locks the first record of /ledger and writes it on
request.
"""

from __future__ import annotations

import os
import subprocess
import sys

from harness import PYTHON_PACKAGE_DIRECTORY

PROGRAM_TEXT = """
import sys, rangefs
client = rangefs.Client(sys.argv[1], delegations=False)
file = client.open("ledger", "r+")
lock = file.lock(0, 4096)
print("locked", flush=True)
sys.stdin.readline()
try:
    file.write(0, b"posted")
    print("succeeds", flush=True)
except OSError as error:
    print("fails with " + type(error).__name__, flush=True)
sys.stdin.readline()
"""
# It stops itself, because it would return its idle range after 2 s.
DELEGATION_PROGRAM_TEXT = """
import os, signal, sys, time, rangefs
client = rangefs.Client(sys.argv[1])
file = client.open("ledger", "r+")
while client.get_statistics().local_lock_count < 10:
    file.lock(0, 4096).release()
    time.sleep(0.002)
print("locked", flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
sys.stdin.readline()
"""


class LockHolder:
    def __init__(self, port: int, program_text: str = PROGRAM_TEXT) -> None:
        self.process = subprocess.Popen(
            [sys.executable, "-B", "-c", program_text, f"127.0.0.1:{port}"],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONPATH": PYTHON_PACKAGE_DIRECTORY},
        )
        if self.process.stdout.readline() != "locked\n":
            raise RuntimeError("the holder did not get its lock")

    def write_record(self) -> str:
        self.process.stdin.write("\n")
        self.process.stdin.flush()
        return self.process.stdout.readline().strip()

    def __enter__(self) -> LockHolder:
        return self

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        self.process.wait()


class StoppedDelegationHolder(LockHolder):
    """Has the first record delegated, and so delays others' I/O until it gets SIGCONT."""

    def __init__(self, port: int) -> None:
        super().__init__(port, DELEGATION_PROGRAM_TEXT)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
