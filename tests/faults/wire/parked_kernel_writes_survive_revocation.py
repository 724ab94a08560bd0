#!/usr/bin/env python3
"""A kernel client that is revoked while two of its writes are parked keeps its open, and writes.

A raw client sends what Linux 6.12 does. After NFS4ERR_EXPIRED for both writes, Linux does not
reclaim that open, so the server cannot refuse it: it opens the file again and resends the writes.
With --control no write is parked at the revocation.
"""

import re
import signal
from concurrent.futures import ThreadPoolExecutor

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario, poll_until
from lock_holder import StoppedDelegationHolder

RECORD = wire.ByteRange(0, 4096)
WRITE_OFFSETS = [] if IS_CONTROL else [0, 2048]


def check_write_after_revocation() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--park-timeout-ms", "10000") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        kernel.open_file(b"guard", create=True).acquire_lock(RECORD)
        ledger = kernel.open_file(b"ledger", create=True)
        ledger.write_data(0, bytes(4096))
        with StoppedDelegationHolder(server.port) as desktop, ThreadPoolExecutor() as pool:
            writes = [
                pool.submit(ledger.call, wire.build_write(ledger.stateid, offset, b"old"), ())
                for offset in WRITE_OFFSETS
            ]
            if not IS_CONTROL:
                assert poll_until(lambda: "ledger" in server.run_admin("waits").stdout, 30)
            listing = server.run_admin("clients").stdout
            client_id = re.search(r"([0-9a-f]{16}) +Linux NFS", listing)[1]
            server.run_admin("revoke", client_id).check_returncode()
            desktop.process.send_signal(signal.SIGCONT)
            statuses = [write.result().status for write in writes]

            kernel.establish_session()
            is_reopened = (
                statuses.count(wire.Status.EXPIRED) > 1
                or kernel.reclaim_open(ledger.handle).status == wire.Status.NO_GRACE
            )
            kernel.complete_reclaim()
            holder = server.connect_client(1001)
            holder.open_file(b"guard").acquire_lock(RECORD)
            holder_ledger = holder.open_file(b"ledger")
            holder_ledger.write_data(0, b"new")
            if is_reopened:
                kernel.open_file(b"ledger").write_data(0, b"old")
            data = holder_ledger.read_data(0, 3)
        names = [wire.format_status(status) for status in statuses]
        return data == b"new", "b'new'", f"{data}; parked writes: {names}"


run_scenario(check_write_after_revocation)
