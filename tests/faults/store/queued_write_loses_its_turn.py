#!/usr/bin/env python3
"""In an overload, a write into bytes that another client keeps locking returns to the queue's tail.

The write recalls the locker's range, and is queued. That wait outlasts the holdoff, so the range is
delegated again. At its turn the write needs another recall, but its park timeout has elapsed. It
gets NFS4ERR_DELAY, and its retry has a new ticket. With --control the lockers use other files.
With --second-thread each writer's client also reads another record, which ends its reservation.
"""
import contextlib
import sys
import threading
import time

import rangefs
from store_harness import IS_CONTROL, MIB, DiskFaults, Server, run_scenario

BULK_WRITER_COUNT = 60
BULK_WRITE_SIZE = MIB // 4
FILE_COUNT = 12
DURATION_SECONDS = 60
MAX_TURN_COUNT = 3


def start_loop(function, stop_event):
    def run_loop():
        while not stop_event.is_set():
            function()

    thread = threading.Thread(target=run_loop, daemon=True)
    thread.start()
    return thread


def check_turns(workspace):
    faults = DiskFaults(workspace)
    data_directory = workspace.mount_tmpfs(1200) + "/data"
    server = Server(workspace, data_directory, ["--log-size-mib=32"], faults.environment).start()
    stop_event = threading.Event()
    bulk_counts = [0] * BULK_WRITER_COUNT
    turn_counts = []

    has_second_thread = "--second-thread" in sys.argv

    def open_file(name):
        cache_size = 0 if has_second_thread else None
        return rangefs.Client(f"127.0.0.1:{server.port}", cache_size=cache_size).open(name, "c+")

    def make_bulk_write(index):
        client = server.connect(4 * DURATION_SECONDS)
        handle = client.create_file(f"bulk{index}")

        def write_bulk_data():
            with contextlib.suppress(ConnectionError):
                client.write_data(handle, 0, bytes(BULK_WRITE_SIZE))
            bulk_counts[index] += 1

        return write_bulk_data

    def make_locked_read(file):
        def read_record():
            with file.lock(0, 4096, shared=True):
                file.read(0, 100)
                time.sleep(0.02)

        return read_record

    def make_unlocked_read(file):
        def read_other_record():
            file.read(8192, 100)
            time.sleep(0.05)

        return read_other_record

    def make_record_write(file):
        def write_record():
            start_count = sum(bulk_counts)
            file.write(0, b"w" * 100)
            turn_counts.append((sum(bulk_counts) - start_count) / BULK_WRITER_COUNT)

        return write_record

    functions = []
    for index in range(FILE_COUNT):
        file = open_file(f"ledger{index}")
        file.write(0, bytes(16384))
        locked_file = open_file(f"other{index}" if IS_CONTROL else f"ledger{index}")
        functions += [make_locked_read(locked_file), make_record_write(file)]
        if has_second_thread:
            functions.append(make_unlocked_read(file))
    bulk_functions = [make_bulk_write(index) for index in range(BULK_WRITER_COUNT)]
    faults.set_rule(0, faults.WRITEBACK, "/blocks/0", error_number=0, delay_ms=25)
    threads = [start_loop(function, stop_event) for function in bulk_functions + functions]
    time.sleep(DURATION_SECONDS)
    stop_event.set()
    faults.clear_rule(0)
    for thread in threads:
        thread.join(60)
    return (
        max(turn_counts) <= MAX_TURN_COUNT,
        f"no write waits for over {MAX_TURN_COUNT} writes of each other writer",
        f"the longest of {len(turn_counts)} writes waited for {max(turn_counts):.1f} of each; "
        f"each bulk writer completed {sum(bulk_counts) / BULK_WRITER_COUNT:.1f}",
    )


run_scenario(check_turns)
