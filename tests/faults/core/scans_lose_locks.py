#!/usr/bin/env python3
"""Concurrent scans of a file with many small locks make a client lose all its locks, with no fault.

Another client holds 127 small exclusive locks in one record of every 16. Eight lock owners scan
different parts of the file with shared locks on ascending records, none of which conflicts. With
--control the other client holds one lock in each of those records.
"""


import harness

RECORD_SIZE = 32768
WINDOW_RECORD_COUNT = 16
SCAN_COUNT = 8
SCAN_RECORD_COUNT = 64
SCAN_SOURCE = f"""
from rangefs._native import library

def scan_records():
    statuses = set()
    for record_index in (0, 1, 2, 18, 19, 20, 34):
        for scan_index in range({SCAN_COUNT}):
            offset = ((scan_index + 1) * {SCAN_RECORD_COUNT} + record_index) * {RECORD_SIZE}
            statuses.add(
                library.rangefs_lock(file._handle, 100 + scan_index, offset, {RECORD_SIZE}, 1, 0))
    return sorted(statuses)
"""
LOCK_SOURCE = f"""
from rangefs._native import library

def lock_fields(field_count):
    for record_index in range({SCAN_RECORD_COUNT} + 10, {(SCAN_COUNT + 1) * SCAN_RECORD_COUNT},
                              {WINDOW_RECORD_COUNT}):
        for field_index in range(field_count):
            offset = record_index * {RECORD_SIZE} + 256 * field_index
            assert library.rangefs_lock(file._handle, 1, offset, 128, 2, 0) == 0
"""
STATUS_NAMES = {0: "OK", 1: "WOULD_BLOCK", 5: "LOCK_LOST"}


def check_retention(environment, is_control):
    environment.start_server()
    writer = environment.start_client("writer")
    writer.run_source(
        "file = client.open('ledger', 'c+', delegation=False); file.set_size(64 << 20)"
    )
    writer.run_source(LOCK_SOURCE)
    writer.run_source(f"lock_fields({1 if is_control else 127})")
    scanner = environment.start_client("scanner")
    scanner.run_source("other_file = client.open('report', 'c+'); lock = other_file.lock(0, 4096)")
    scanner.run_source("file = client.open('ledger', 'r')")
    scanner.run_source(SCAN_SOURCE)
    statuses = [STATUS_NAMES.get(code, code) for code in scanner.run_source("scan_records()")]
    write = scanner.try_command("other_file.write(0, b'data')")
    return (
        write["error"] is None and statuses == ["OK"],
        "each lock is granted, and the lock on the other file stays held",
        f"lock results: {statuses}; write to the other file: {write['error'] or 'succeeded'}",
    )


harness.run_scenario(check_retention)
