#!/usr/bin/env python3
"""A client that never stops renewing loses its lock while the server's standard error is blocked.

The reader of the server's log pipe stalls. Each HTTP health probe of the NFS port then blocks one
event loop in a log call, while lease time continues. With --control the log is read at all times.
"""

import os
import socket
import threading
import time

import harness

LEASE_SECONDS = 10
PROBE_COUNT = 3  # More than the server's two event loops.


def fill_pipe(write_descriptor):
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(descriptor, b"\n")
    except BlockingIOError:
        os.close(descriptor)


def start_log_reader(read_descriptor):
    def read_log():
        while os.read(read_descriptor, 65536):
            pass

    threading.Thread(target=read_log, daemon=True).start()


def check_retention(environment, is_control):
    read_descriptor, write_descriptor = os.pipe()
    environment.start_server("--lease-seconds", LEASE_SECONDS, stderr=write_descriptor)
    holder = environment.start_client("holder")
    holder.run_source("file = client.open('ledger', 'c+'); lock = file.lock(0, 4096)")
    waiter = environment.start_client("waiter")
    waiter.run_source("file = client.open('ledger')")
    waiter.send_source("lock = file.lock(0, 4096, timeout=100)")
    time.sleep(0.5)

    fill_pipe(write_descriptor)
    if is_control:
        start_log_reader(read_descriptor)
    for _ in range(PROBE_COUNT):
        with socket.create_connection(("127.0.0.1", harness.SERVER_PORT)) as connection:
            connection.sendall(b"GET /health HTTP/1.1\r\n\r\n")
            time.sleep(1.2)
    time.sleep(LEASE_SECONDS + 2)
    if not is_control:
        start_log_reader(read_descriptor)

    grant = waiter.receive_reply(5)
    write = holder.try_command("file.write(0, b'data')")
    is_granted = grant is not None and grant["error"] is None
    return (
        write["error"] is None and not is_granted,
        "the holder, which was never paused or cut off, keeps its lock",
        (
            f"the waiter has the lock: {is_granted}; the holder's write:"
            f" {write['error'] or 'succeeded'}"
        ),
    )


harness.run_scenario(check_retention)
