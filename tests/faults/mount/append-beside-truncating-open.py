#!/usr/bin/env python3
"""An untraceable RWF_APPEND must append, although an open with O_TRUNC has raced with earlier ones.

One process appends numbered records, and another keeps truncating the file by O_TRUNC. After each
truncation the file must hold consecutive records. With --control the truncation is by ftruncate.
"""

import os
import time

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, run_scenario

RECORD_SIZE = 8
APPEND_CODE = """
for number in range(10**8):
    os.pwritev(journal, [b"%08d" % number], 0, os.RWF_APPEND)
"""


def truncate_beside_appends():
    with Deployment() as deployment:
        path = deployment.start_mount("first", prefix=UNTRACEABLE_PREFIX) / "journal"
        journal = os.open(path, os.O_RDWR | os.O_CREAT)
        appender = Worker(deployment)
        appender.check_code(f"journal = os.open({path!r}, os.O_WRONLY)")
        appender.send_code(APPEND_CODE)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            if IS_CONTROL:
                os.ftruncate(journal, 0)
            else:
                os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
            data = os.pread(journal, 1 << 16, 0)
            records = [data[i : i + RECORD_SIZE] for i in range(0, len(data), RECORD_SIZE)]
            if b"\0" in data or records != sorted(records):
                return "consecutive records", records[:8]
        return "consecutive records", "consecutive records"


run_scenario(truncate_beside_appends)
