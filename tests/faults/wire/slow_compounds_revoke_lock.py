#!/usr/bin/env python3
"""One client's slow compounds occupy every event loop, while other clients' leases keep running
out.

An ordinary user gives its own file 60,000 links, 40 directories deep, which makes each chmod slow.
It then sends compounds of chmods on several connections, and each ends with a LOCK of the record
that a renewing library client holds. The control sends the same compounds for a file with one link.
LEASE_SECONDS overrides the lease of 10 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Server, run_scenario
from lock_holder import LockHolder
import nfs_client
import wire_format as wire

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 10))
LINK = 11
DEPTH, LINK_COUNT, MAX_OPERATION_COUNT, CONNECTION_COUNT = 40, 60_000, 1000, 4
RECORD = wire.ByteRange(0, 4096)
nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 2048, 1024, 16)


def create_linked_file(client: nfs_client.Client, name: bytes) -> bytes:
    handle = client.open_file(name, create=True).handle
    directories = [wire.build_mkdir(name + b"d", 0o755)] * DEPTH
    directory = client.call([wire.PUTROOTFH, *directories, wire.GETFH]).results[wire.Opcode.GETFH]
    for start in range(0, 0 if IS_CONTROL else LINK_COUNT, MAX_OPERATION_COUNT):
        links = [
            wire.Operation(
                LINK, wire.pack_opaque(b"%d" % index), lambda reader: reader.read_fixed(20)
            )
            for index in range(start, start + MAX_OPERATION_COUNT)
        ]
        client.call([wire.build_putfh(handle), wire.SAVEFH, wire.build_putfh(directory), *links])
    return handle


def build_mode_changes(handle: bytes, count: int) -> list[wire.Operation]:
    return [wire.build_putfh(handle)] + [
        wire.build_setattr(
            wire.ANONYMOUS_STATEID, {wire.ATTR_MODE: wire.pack_uint32(0o600 + index % 2)}
        )
        for index in range(count)
    ]


def check_lock() -> tuple[bool, str, str]:
    with Server(lease_seconds=LEASE_SECONDS) as server:
        client = server.connect_client(1001)
        ledger = client.open_file(b"ledger", create=True)
        handles = [
            create_linked_file(client, b"own%d" % index) for index in range(CONNECTION_COUNT)
        ]
        client.call(build_mode_changes(handles[0], 2))
        start_time = time.monotonic()
        client.call(build_mode_changes(handles[0], 6))
        chmod_seconds = (time.monotonic() - start_time) / 6
        chmod_count = min(MAX_OPERATION_COUNT, int((2 * LEASE_SECONDS + 4) / chmod_seconds))
        with LockHolder(server.port) as holder:
            connections = [
                nfs_client.Connection(server.port, client.backchannel.handle_call) for _ in handles
            ]
            lock = wire.build_lock(wire.pack_new_locker(ledger.stateid, 0, b"owner"), RECORD)

            def send_compound(index: int) -> int:
                time.sleep(0.5 * index)
                sequence = client.slots.build_sequence(client.slots.acquire_slot(1))
                operations = [
                    sequence,
                    *build_mode_changes(handles[index], chmod_count),
                    wire.build_putfh(ledger.handle),
                    lock,
                ]
                future = connections[index].send_call(
                    wire.pack_compound(operations), client.credentials
                )
                try:
                    return wire.decode_compound_reply(
                        future.result(10 * LEASE_SECONDS), operations
                    ).status
                except ConnectionError:
                    time.sleep(1)
                    if not server.is_running():
                        raise RuntimeError(
                            f"server status {server.process.returncode}: {server.read_log_tail()}"
                        )
                    return wire.Status.DELAY

            start_time = time.monotonic()
            statuses = list(
                ThreadPoolExecutor(CONNECTION_COUNT).map(send_compound, range(CONNECTION_COUNT))
            )
            elapsed_seconds = time.monotonic() - start_time
            expected = "conflicting LOCK granted: False; holder's write succeeds"
            actual = (
                f"conflicting LOCK granted: {wire.Status.OK in statuses}; holder's write"
                f" {holder.write_record()}"
            )
            return (
                actual == expected,
                expected,
                (
                    f"{actual} ({CONNECTION_COUNT} compounds of {chmod_count} chmods took"
                    f" {elapsed_seconds:.0f} s)"
                ),
            )


run_scenario(check_lock)
