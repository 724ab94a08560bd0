#!/usr/bin/env python3
"""On a busy server, the queued writes of one file run at one per iteration of an event loop.

Many clients write their own records during a stall of the log, while others lock and unlock. The
script compares the time until the last reply for one file and for many. With --control both
measurements use many files.
"""
import os
import subprocess
import time

from store_harness import (IS_CONTROL, MIB, PROGRAM, DiskFaults, Server, pack_putfh, pack_write,
                           poll_until, run_scenario)

WRITER_COUNT = 3000
FILE_COUNT = 100
RECORD_SIZE = 64
ROUND_COUNT = 3
MAX_TIME_RATIO = 5
# The store queues writes once 4 MiB are not durable.
FILLER_COUNT = 4


def start_lock_load(workspace, server):
    process = subprocess.Popen(
        [os.path.join(os.path.dirname(PROGRAM), "rangefs-load"), "run", "workloads/lock-pairs.toml"]
        + ["--server", f"127.0.0.1:{server.port}", "--quiet", "--set", "duration_seconds=300"]
        + ["--set", "throughput.library_processes=200", "--set", "throughput.file_count=100"]
    )
    workspace.stack.callback(process.kill)
    end_count = server.get_metrics()["compounds_total"] + 50_000
    assert poll_until(lambda: server.get_metrics()["compounds_total"] > end_count, 120)


def compare_drain_times(workspace):
    faults = DiskFaults(workspace)
    directory = workspace.mount_tmpfs(900) + "/data"
    options = ["--threads", "2", "--no-root-squash"]
    server = Server(workspace, directory, options, faults.environment).start()
    client = server.connect()
    padding = client.create_file("padding")
    ledgers = [client.create_file(f"ledger{index}") for index in range(FILE_COUNT)]
    fillers = [server.connect() for _ in range(FILLER_COUNT)]
    writers = [server.connect() for _ in range(WRITER_COUNT)]
    start_lock_load(workspace, server)

    def measure_drain_time(file_count):
        faults.set_rule(0, faults.SYNC, "/log", 0, delay_ms=100_000)
        for index, filler in enumerate(fillers):
            filler.send_request([pack_putfh(padding), pack_write(index * MIB, bytes(MIB))])
        assert poll_until(lambda: server.get_metrics()["write_buffer_bytes"] > 4 * MIB, 30)
        end_count = server.get_metrics()["blocked_writes_total"] + WRITER_COUNT
        for index, writer in enumerate(writers):
            write = pack_write(index * RECORD_SIZE, b"w" * RECORD_SIZE)
            writer.send_request([pack_putfh(ledgers[index % file_count]), write])
        assert poll_until(lambda: server.get_metrics()["blocked_writes_total"] >= end_count, 30)
        faults.clear_rule(0)
        start_time = time.monotonic()
        for sender in fillers + writers:
            sender.receive_reply()
        return time.monotonic() - start_time

    times = [
        (measure_drain_time(FILE_COUNT if IS_CONTROL else 1), measure_drain_time(FILE_COUNT))
        for _ in range(ROUND_COUNT)
    ]
    one_file_time, many_files_time = map(min, zip(*times))
    return (
        one_file_time <= MAX_TIME_RATIO * many_files_time,
        f"one file takes at most {MAX_TIME_RATIO} times as long as {FILE_COUNT} files",
        f"{one_file_time:.2f} s and {many_files_time:.2f} s",
    )


run_scenario(compare_drain_times)
