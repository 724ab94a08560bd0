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


class LockHolder:
    def __init__(self, port: int) -> None:
        self.process = subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM_TEXT, f"127.0.0.1:{port}"],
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
