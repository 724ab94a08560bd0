#!/usr/bin/env python3
"""A write by io_uring must not remove the records that another mount writes, without any fault.

The first mount repeatedly writes one byte at the size that fstat reports. The second writes single
bytes at ascending offsets beyond the end, and each must stay. With --control the first uses pwrite.
"""

import collections
import os
import subprocess
import threading
import time

from harness import IS_CONTROL, Deployment, read_file, run_scenario, write_file

RECORD_SIZE = 4096


def write_beside_extensions():
    with Deployment() as deployment:
        program = deployment.compile_program("write_asynchronously.cpp", "-std=c++20")
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        write_file(first / "ledger", b"header")
        writer = deployment.start_process(
            [program, "pwrite" if IS_CONTROL else "uring", first / "ledger", os.O_RDWR],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert writer.stdout.readline() == "0\n"
        deadline = time.monotonic() + 2
        results = collections.Counter()

        def write_at_end():
            while time.monotonic() < deadline:
                print(-1, 1, file=writer.stdin, flush=True)
                results[int(writer.stdout.readline())] += 1

        thread = threading.Thread(target=write_at_end)
        thread.start()
        ledger = os.open(second / "ledger", os.O_WRONLY)
        record_count = 0
        while time.monotonic() < deadline:
            record_count += 1
            os.pwrite(ledger, b"b", record_count * RECORD_SIZE)
        thread.join()
        records = read_file(second / "ledger")[RECORD_SIZE::RECORD_SIZE]
        print(f"record_count={record_count} results={dict(results)}")
        return "0 lost records", f"{record_count - records.count(b'b')} lost records"


run_scenario(write_beside_extensions)
