"""Appends records of 3 MiB from two mounts at once, and counts those that did not stay whole."""

import subprocess
import sys

from harness import read_file, write_file

RECORD_SIZE = 3 << 20
NATIVE_APPENDER = [
    sys.executable,
    "-c",
    (
        f"import os\nrecord = os.read(0, 1) * {RECORD_SIZE}\nfor _ in range(20): assert os.write(1,"
        " record) == len(record)"
    ),
]


def compare_appends(deployment, mounts, command):
    write_file(mounts[0] / "journal", b"")
    appenders = [
        deployment.start_process(
            command, stdin=subprocess.PIPE, stdout=open(mount / "journal", "ab"), bufsize=0
        )
        for mount in mounts
    ]
    for appender, letter in zip(appenders, (b"A", b"B")):
        appender.stdin.write(letter)
    assert [appender.wait(60) for appender in appenders] == [0, 0], "an append failed"
    data = read_file(mounts[0] / "journal")
    records = [data[offset : offset + RECORD_SIZE] for offset in range(0, len(data), RECORD_SIZE)]
    mixed_count = sum(b"A" in record and b"B" in record for record in records)
    return "0 of 40 records mixed", f"{mixed_count} of {len(records)} records mixed"
