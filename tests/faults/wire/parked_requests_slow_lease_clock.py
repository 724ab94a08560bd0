#!/usr/bin/env python3
"""Many requests that wait for one file slow the server's lease clock, so waits for other files
exceed a lease.

Two library clients hold the delegations of /busy and /quiet, and are stopped. 25 plain clients keep
600 OPENs each waiting for /busy, and retry after NFS4ERR_DELAY. One OPEN of /quiet is timed. The
control has one waiting OPEN for each client. LEASE_SECONDS and REQUEST_COUNT override the lease of
10 s and the 600.
"""

import os
import selectors
import signal
import socket
import subprocess
import sys
import time

from harness import IS_CONTROL, PYTHON_PACKAGE_DIRECTORY, Server, run_scenario
import nfs_client
import wire_format as wire

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 10))
CLIENT_COUNT = 25
REQUEST_COUNT = 1 if IS_CONTROL else int(os.environ.get("REQUEST_COUNT", 600))
FIRST_SLOT_ID = 4
HOLDER_PROGRAM = """
import sys, rangefs
file = rangefs.Client(sys.argv[1]).open(sys.argv[2], "r+")
lock = file.lock(0, 4096)
print(file.is_delegated, flush=True)
sys.stdin.read()
"""
nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 2048, 16, 1024)


def repeat_waiting_opens(port: int, clients: list[nfs_client.Client]) -> None:
    def build_record(client: nfs_client.Client, slot_id: int, sequence_id: int) -> bytes:
        sequence = wire.build_sequence(
            client.slots.session.session_id, sequence_id, slot_id, 1023, False
        )
        compound = wire.pack_compound(
            [sequence, *client.build_open_request(b"busy", owner=b"%d" % slot_id)]
        )
        return wire.pack_record(wire.pack_call_header(slot_id, client.credentials) + compound)

    selector = selectors.DefaultSelector()
    for client in clients:
        stream = socket.create_connection(("127.0.0.1", port))
        sequence_ids = dict.fromkeys(range(FIRST_SLOT_ID, FIRST_SLOT_ID + REQUEST_COUNT), 1)
        stream.sendall(b"".join(build_record(client, slot_id, 1) for slot_id in sequence_ids))
        selector.register(stream, selectors.EVENT_READ, (client, sequence_ids))
    deadline = time.monotonic() + 9 * LEASE_SECONDS
    while time.monotonic() < deadline:
        for key, _ in selector.select(1):
            client, sequence_ids = key.data
            message = nfs_client.receive_record(key.fileobj)
            slot_id = int.from_bytes(message[:4], "big")
            if wire.decode_rpc_reply(message).read_uint32() == wire.Status.DELAY:
                sequence_ids[slot_id] += 1
                key.fileobj.sendall(build_record(client, slot_id, sequence_ids[slot_id]))


def check_wait() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", lease_seconds=LEASE_SECONDS) as server:
        waiter = server.connect_client()
        waiter.request_timeout = 9 * LEASE_SECONDS
        for name in (b"busy", b"quiet"):
            waiter.open_file(name, create=True).close()
        time.sleep(1.2)
        holders = [
            subprocess.Popen(
                [sys.executable, "-B", "-c", HOLDER_PROGRAM, f"127.0.0.1:{server.port}", name],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env={**os.environ, "PYTHONPATH": PYTHON_PACKAGE_DIRECTORY},
            )
            for name in ("busy", "quiet")
        ]
        process_ids = [holder.pid for holder in holders]
        try:
            if any(holder.stdout.readline() != b"True\n" for holder in holders):
                raise RuntimeError("a holder got no delegation")
            clients = [server.connect_client() for _ in range(CLIENT_COUNT)]
            for holder in holders:
                holder.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            if (process_id := os.fork()) == 0:
                try:
                    repeat_waiting_opens(server.port, clients)
                finally:
                    os._exit(0)
            process_ids.append(process_id)
            start_time = time.monotonic()
            status = waiter.call(waiter.build_open_request(b"quiet")).status
            elapsed_seconds = time.monotonic() - start_time
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
        return (
            elapsed_seconds <= LEASE_SECONDS + 3,
            f"the OPEN of /quiet ends within {LEASE_SECONDS + 3} s",
            f"it ended after {elapsed_seconds:.1f} s with {wire.format_status(status)}",
        )


run_scenario(check_wait)
