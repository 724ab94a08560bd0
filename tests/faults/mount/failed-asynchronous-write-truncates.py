#!/usr/bin/env python3
"""A failed extending write must not remove what another mount has appended.

The first mount opens a journal write-only. The second appends and syncs a record. The first then
appends by Linux AIO, or by io_uring with --uring, and exceeds a quota. --direct adds O_DIRECT.
With --control it appends by pwrite.
"""

import errno
import os
import subprocess
import sys

from harness import IS_CONTROL, Deployment, read_file, run_scenario, write_file

INTERFACE = "pwrite" if IS_CONTROL else "uring" if "--uring" in sys.argv else "aio"
FLAGS = os.O_WRONLY | os.O_APPEND | (os.O_DIRECT if "--direct" in sys.argv else 0)


def fail_append():
    with Deployment() as deployment:
        program = deployment.compile_program("write_asynchronously.cpp", "-std=c++20")
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        os.mkdir(first / "ledgers")
        write_file(first / "ledgers/journal", b"header;")
        deployment.run_admin("set-quota", "/ledgers", "--bytes", "64K").check_returncode()
        writer = deployment.start_process(
            [program, INTERFACE, first / "ledgers/journal", FLAGS],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert writer.stdout.readline() == "0\n"
        journal = os.open(second / "ledgers/journal", os.O_WRONLY | os.O_APPEND)
        os.write(journal, b"record;")
        os.fsync(journal)
        os.close(journal)
        print(0, 128 << 10, file=writer.stdin, flush=True)
        result = int(writer.stdout.readline())
        assert result == -errno.EDQUOT, f"result={result}"
        return b"header;record;", read_file(second / "ledgers/journal")


run_scenario(fail_append)
