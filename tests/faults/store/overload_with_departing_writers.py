#!/usr/bin/env python3
"""Writers of mixed sizes overload a slow disk, while others disconnect with a queued write.

No writer may starve. After half of the kills the last frame is damaged before the mark covers it.
Every acknowledged write must survive. With --control the disk has no delay.
"""
import contextlib
import random
import struct
import threading
import time

from store_harness import (IS_CONTROL, MIB, DiskFaults, Server, find_bytes, flip_bit,
                           pack_putfh, pack_write, run_scenario)

SIZES = [16, 4000, 4096, 65536, 250 << 10, 300 << 10, MIB] * 4
MAX_WAIT_SECONDS = 10


def make_record(index, version):
    return struct.pack(">QQ", index + 0xABCD << 32, version) * (SIZES[index] // 16)


def run_writer(server, handle, index, versions, waits, stop_event):
    with contextlib.suppress(OSError):
        client = server.connect()
        while not stop_event.is_set():
            start_time = time.monotonic()
            try:
                client.write_data(handle, index * MIB + 7, make_record(index, versions[index] + 1))
            finally:
                waits[index] = max(waits[index], time.monotonic() - start_time)
            versions[index] += 1


def run_departing_writer(server, handle, stop_event):
    with contextlib.suppress(OSError):
        while not stop_event.is_set():
            client = server.connect()
            client.send_request([pack_putfh(handle), pack_write(0, bytes(MIB))])
            time.sleep(0.05)
            client.close()


def run(workspace):
    faults = DiskFaults(workspace)
    directory = workspace.mount_tmpfs(1400) + "/data"
    server = Server(workspace, directory, ["--log-size-mib", "16"], faults.environment)
    client = server.start().connect()
    handle, other_handle = client.create_file("ledger"), client.create_file("other")
    versions, waits = [0] * len(SIZES), [0.0] * len(SIZES)
    expected = f"every acknowledged write, each within {MAX_WAIT_SECONDS} s"
    for round_index in range(8):
        if not IS_CONTROL:
            faults.set_rule(0, faults.SYNC, ("log", "blocks/0")[round_index % 2], 0,
                            delay_ms=(20, 200)[round_index % 2])
        stop_event = threading.Event()
        tasks = [(run_departing_writer, (server, other_handle, stop_event))] + [
            (run_writer, (server, handle, index, versions, waits, stop_event))
            for index in range(len(SIZES))
        ]
        threads = [threading.Thread(target=task, args=args) for task, args in tasks]
        for thread in threads:
            thread.start()
        time.sleep(12 if round_index < 2 else random.uniform(2, 4))
        print("blocked_writes_total:", server.get_metrics()["blocked_writes_total"])
        if round_index % 4 >= 2:
            server.kill()
        stop_event.set()
        for thread in threads:
            thread.join()
        faults.clear_rule(0)
        if round_index % 4 < 2:
            time.sleep(0.5)
            faults.set_rule(0, faults.WRITE, "log.mark", 0, delay_ms=5000)
            record = make_record(2, versions[2] + 1)
            server.connect().write_data(handle, 2 * MIB + 7, record)
            server.kill()
            versions[2] += 1
            faults.clear_rule(0)
            flip_bit(directory + "/log", find_bytes(directory + "/log", record[:64]))
        client = server.start().connect()
        for index, size in enumerate(SIZES):
            data = client.read_data(handle, index * MIB + 7, size)
            if data[:16] == make_record(index, versions[index] + 1)[:16]:
                versions[index] += 1
            elif data != make_record(index, versions[index]):
                return False, expected, f"{round_index=} {index=} has {data[:16].hex()}"
    print(f"{versions=}")
    return max(waits) < MAX_WAIT_SECONDS, expected, f"the longest wait is {max(waits):.1f} s"


random.seed(1)
run_scenario(run)
