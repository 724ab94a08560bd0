#!/usr/bin/env python3
"""A client can make the audit log drop its removals, which then do not appear in the server's log
either.

It fills the audit queue with refused reclaims of a file that has 2,000 links, whose events are slow
to format, and removes 20 files meanwhile. The control sends GETATTRs instead of reclaims.
"""

import socket
import threading
import urllib.request

from harness import IS_CONTROL, Server, find_free_port, run_scenario, poll_until
import nfs_client
import wire_format as wire

LINK = 11
LINK_COUNT, BATCH_SIZE, BATCH_COUNT, REMOVAL_COUNT = 2000, 1000, 800, 20
nfs_client.FORE_CHANNEL = wire.ChannelLimits(2**20, 2**20, 2048, 1024, 1024)


def has_lost_events(monitor_port: int) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://127.0.0.1:{monitor_port}/metrics", timeout=10).read()
    return b"\nrangefs_audit_events_lost_total 0\n" not in metrics


def check_audit() -> tuple[bool, str, str]:
    monitor_port = find_free_port()
    with Server("--monitor", f"127.0.0.1:{monitor_port}") as server:
        client = server.connect_client()
        names = [b"ledger-%02d" % index for index in range(REMOVAL_COUNT)]
        for name in [*names, b"last"]:
            client.open_file(name, create=True).close()
        put_handle = wire.build_putfh(client.open_file(b"linked", create=True).handle)
        link_batches = [
            [b"%d" % index for index in range(start, start + BATCH_SIZE)]
            for start in range(0, LINK_COUNT, BATCH_SIZE)
        ]
        for batch in link_batches:
            links = [
                wire.Operation(LINK, wire.pack_opaque(name), lambda reader: reader.read_fixed(20))
                for name in batch
            ]
            client.call([put_handle, wire.SAVEFH, wire.PUTROOTFH, *links])
        operation = (
            wire.build_getattr(wire.ATTR_SIZE)
            if IS_CONTROL
            else wire.build_open(0, b"owner", wire.SHARE_READ, wire.pack_claim_previous(0))
        )
        stream = socket.create_connection(("127.0.0.1", server.port), timeout=30)
        header = wire.pack_call_header(1, client.credentials)
        for sequence_id in range(1, BATCH_COUNT + 1):
            sequences = [
                wire.build_sequence(
                    client.slots.session.session_id, sequence_id, 8 + index, 1023, False
                )
                for index in range(BATCH_SIZE)
            ]
            records = [
                wire.pack_record(header + wire.pack_compound([sequence, put_handle, operation]))
                for sequence in sequences
            ]
            threading.Thread(target=stream.sendall, args=(b"".join(records),), daemon=True).start()
            for _ in records:
                nfs_client.receive_record(stream)
            if has_lost_events(monitor_port):
                break
        for batch in [names, *link_batches]:
            nfs_client.expect_status(
                client.call([wire.PUTROOTFH, *map(wire.build_remove, batch)]), "REMOVE"
            )
        audit_path = server.data_directory / "audit.log"

        def is_queue_drained() -> bool:
            client.open_file(b"last", create=True).close()
            client.call([wire.PUTROOTFH, wire.build_remove(b"last")])
            return audit_path.exists() and b'"/last"' in audit_path.read_bytes()

        if not poll_until(is_queue_drained, 80):
            raise RuntimeError("the audit queue did not drain")
        text = audit_path.read_bytes() + server.log_path.read_bytes()
        count = sum(name in text for name in names)
        return (
            count == REMOVAL_COUNT,
            f"{REMOVAL_COUNT} removals in audit.log or in the server's log",
            f"{count} removals in audit.log or in the server's log",
        )


run_scenario(check_audit)
