#!/usr/bin/env python3
"""Writes with unknown flags must land where their flags say, while other mounts change the size.

On each of two mounts, one process appends numbered records by RWF_APPEND under a lock on a byte of
its own. Another rewrites the last record in place, with the same bytes. Python repeats a call after
EINTR. Each record must be in the file once. With --control the mounts can trace their callers.
"""

import collections

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, read_file, run_scenario

RECORD_COUNT = 300
RECORD_SIZE = 8
APPEND_CODE = """
with hold_lock(journal, {index}, 1):
    for number in range({count}):
        os.pwritev(journal, [b"%d%07d" % ({index}, number)], 0, os.RWF_APPEND)
"""
UPDATE_CODE = f"""
for _ in range({RECORD_COUNT}):
    offset = max(os.fstat(journal).st_size - {RECORD_SIZE}, 0)
    os.pwrite(journal, os.pread(journal, {RECORD_SIZE}, offset), offset)
"""


def append_and_update():
    with Deployment() as deployment:
        prefix = () if IS_CONTROL else UNTRACEABLE_PREFIX
        mounts = [deployment.start_mount(name, prefix=prefix) for name in ("first", "second")]
        calls = []
        for index, mount in enumerate(mounts):
            for code in (APPEND_CODE.format(index=index, count=RECORD_COUNT), UPDATE_CODE):
                worker = Worker(deployment)
                path = mount / "journal"
                worker.check_code(f"journal = os.open({path!r}, os.O_RDWR | os.O_CREAT)")
                calls.append((worker, code))
        for worker, code in calls:
            worker.send_code(code)
        outcomes = [worker.receive_outcome(100) for worker, _ in calls]
        assert outcomes == ["success"] * len(calls), f"outcomes={outcomes}"
        data = read_file(mounts[0] / "journal")
        counts = collections.Counter(
            data[offset : offset + RECORD_SIZE] for offset in range(0, len(data), RECORD_SIZE)
        )
        template = "record_count={} distinct_count={}"
        expected = template.format(2 * RECORD_COUNT, 2 * RECORD_COUNT)
        return expected, template.format(counts.total(), len(counts))


run_scenario(append_and_update)
