#!/usr/bin/env python3
"""A read from another mount into a shared mapping is complete, whatever its size.

The mount drops pages once its copies of them exceed 64 MiB, which the read's own page faults cause.
With --control the data is read into private memory, and copied.
"""

import mmap
import os

from harness import IS_CONTROL, Deployment, read_file, run_scenario, write_file

PAGE_SIZE = 4096
FILE_SIZE = 136 << 20


def load_file():
    with Deployment(shared_mappings=True) as deployment:
        first, second = (deployment.start_mount(name) for name in ("first", "second"))
        # One changed byte in each page keeps the write-backs small.
        data = b"x".ljust(PAGE_SIZE, b"\0") * (FILE_SIZE // PAGE_SIZE)
        write_file(second / "source", data)
        source = os.open(second / "source", os.O_RDONLY)
        ledger = os.open(first / "ledger", os.O_RDWR | os.O_CREAT)
        os.ftruncate(ledger, FILE_SIZE)
        with mmap.mmap(ledger, FILE_SIZE) as mapping:
            if IS_CONTROL:
                mapping[:] = os.pread(source, FILE_SIZE, 0)
            else:
                assert os.preadv(source, [mapping], 0) == FILE_SIZE
            mapping.flush()
        os.close(ledger)
        lost_count = data.count(b"x") - read_file(second / "ledger").count(b"x")
        return "0 pages lost", f"{lost_count} pages lost"


run_scenario(load_file)
