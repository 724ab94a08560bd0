#!/usr/bin/env python3
"""Overlapping writes that wait for admission behind a stalled log execute out of their order.

Each client's write is queued before the next client sends its own, and covers one byte less. So
the file shows whether any write has executed before an earlier one. --control stalls nothing.
"""
from store_harness import (IS_CONTROL, MIB, DiskFaults, Server, pack_putfh, pack_write,
                           poll_until, run_scenario)

WRITER_COUNT = 48
ROUND_COUNT = 4
# The store queues writes once 4 MiB are not durable.
FILLER_COUNT = 4


def run(workspace):
    faults = DiskFaults(workspace)
    directory = workspace.mount_tmpfs(700) + "/data"
    server = Server(workspace, directory, environment=faults.environment).start()
    client = server.connect()
    ledger, padding = client.create_file("ledger"), client.create_file("padding")
    fillers = [server.connect() for _ in range(FILLER_COUNT)]
    writers = [server.connect() for _ in range(WRITER_COUNT)]
    expected_data = bytes(range(WRITER_COUNT))

    def get_blocked_count():
        return server.get_metrics()["blocked_writes_total"]

    for round_index in range(ROUND_COUNT):
        faults.set_rule(0, 0 if IS_CONTROL else faults.SYNC, "/log", 0, delay_ms=100_000)
        for index, filler in enumerate(fillers):
            filler.send_request([pack_putfh(padding), pack_write(index * MIB, bytes(MIB))])
        if not IS_CONTROL:
            assert poll_until(lambda: server.get_metrics()["write_buffer_bytes"] > 4 * MIB, 30)
        blocked_count = get_blocked_count()
        for index, writer in enumerate(writers):
            data = bytes([index]) * (WRITER_COUNT - index)
            writer.send_request([pack_putfh(ledger), pack_write(index, data)])
            if IS_CONTROL:
                writer.receive_reply()
            else:
                assert poll_until(lambda: get_blocked_count() > blocked_count + index, 30)
        faults.clear_rule(0)
        for sender in fillers + ([] if IS_CONTROL else writers):
            sender.receive_reply()
        actual_data = client.read_data(ledger, 0, WRITER_COUNT)
        if actual_data != expected_data:
            return False, list(expected_data), f"{list(actual_data)} in round {round_index}"
    return True, "the writes in their order", "the same"


run_scenario(run)
