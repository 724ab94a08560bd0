#!/usr/bin/env python3
"""After a restart, a distant client with many uncommitted files is fenced while it resends them.

It has 4,000 such files and a round trip of 200 ms, and the lease is 2 s. That stands for 100,000
files at 60 ms with the default lease. With --control the round trip stays short.
"""

import contextlib
import queue
import signal
import threading
import time

import harness

LEASE_SECONDS, FILE_COUNT, ROUND_TRIP_SECONDS = 2, 4000, 0.2


class DelayingProxy(harness.Proxy):
    delay_seconds = 0

    def _forward_records(self, source, destination, is_from_client):
        chunks = queue.SimpleQueue()

        def send_chunks():
            with contextlib.suppress(OSError), destination:
                for due_time, data in iter(chunks.get, None):
                    time.sleep(max(due_time - time.monotonic(), 0))
                    destination.sendall(data)
                destination.shutdown(harness.socket.SHUT_RDWR)

        threading.Thread(target=send_chunks, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                chunks.put((time.monotonic() + self.delay_seconds, data))
        chunks.put(None)


def check_retention(environment, is_control):
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    proxy = DelayingProxy()
    holder = environment.start_client("holder", proxy.address)
    holder.run_source(f"files = [client.open(f'ledger{{i}}', 'c+') for i in range({FILE_COUNT})]")
    holder.run_source("lock = files[0].lock()")
    holder.run_source("for file in files: file.write(0, b'record', stable=False)")
    holder.pause_process()
    environment.stop_server(signal.SIGTERM)
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    proxy.delay_seconds = 0 if is_control else ROUND_TRIP_SECONDS / 2
    holder.resume_process()
    reply = holder.try_command("lock.write_and_release(b'posted')", 60)
    return (
        not reply["error"],
        "the holder's write under its lock succeeds",
        f"it gave {reply['error'] or 'success'} after {reply['seconds']:.1f} s",
    )


harness.run_scenario(check_retention)
