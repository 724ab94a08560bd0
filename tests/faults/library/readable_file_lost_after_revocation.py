#!/usr/bin/env python3
"""A revoked client that lost nothing loses a read-only File that it may still read.

The client created the file with mode 0444, opened it for reading, and closed the writable File.
With --control it closes the writable File before the second open.
"""

import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Server, run_scenario


def check_readable_file_is_reopened():
    Server()
    program, other_user = ClientProcess(), ClientProcess()
    program.run_source(
        "output = client.open('report', 'x+', permissions=0o444); output.write(0, b'data')"
    )
    if IS_CONTROL:
        program.run_source("output.close()")
    program.run_source("report = client.open('report', 'r'); output.close()")
    program.run_source("ledger = client.open('ledger', 'c+')")
    program.pause_process()
    other_user.run_source("client.open('ledger').lock().release()", LEASE_SECONDS + 10)
    program.resume_process()
    time.sleep(1)
    expected = ("ok", b"data")
    actual = program.try_source("report.read(0, 4)")
    return actual == expected, expected, actual


if __name__ == "__main__":
    run_scenario(check_readable_file_is_reopened)
