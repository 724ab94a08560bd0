#!/usr/bin/env python3
"""Queued lock calls pass the client's lock limit, so the handoff of their delegation loses them.

With --control the limit covers all calls.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PYTHON_PACKAGE_DIRECTORY, Server, run_scenario, poll_until
import wire_format as wire

CALL_COUNT = 24
LOCK_LIMIT = 100 if IS_CONTROL else 4


def check_handoff() -> tuple[bool, str, str]:
    sys.path.insert(0, PYTHON_PACKAGE_DIRECTORY)
    import rangefs

    with Server("--log-size-mib", "32", config=f"max_locks_per_client = {LOCK_LIMIT}\n") as server:
        client = rangefs.Client(f"127.0.0.1:{server.port}")
        blocking_file = client.open("ledger", "c+")
        while client.get_statistics().local_lock_count == 0:
            blocking_file.lock().release()
        blocker = blocking_file.lock()
        file = client.open("ledger", "r+")
        pool = ThreadPoolExecutor(CALL_COUNT)
        calls = [pool.submit(file.lock, 2 * index, 1) for index in range(CALL_COUNT)]

        def count_started_calls() -> int:
            wait_count = server.run_admin("waits").stdout.count("/ledger")
            return wait_count + sum(call.done() for call in calls)

        assert poll_until(lambda: count_started_calls() >= CALL_COUNT, 60)
        blocker.release()
        offsets = [2 * index for index, call in enumerate(calls) if call.exception() is None]
        other = server.connect_client(0).open_file(b"ledger")
        requests = (
            wire.build_lockt(other.client.client_id, b"other", byte_range, wire.WRITE_LOCK)
            for byte_range in (wire.ByteRange(offset, 1) for offset in offsets)
        )
        lost_count = sum(other.call(request).status != wire.Status.DENIED for request in requests)
        client.close()  # Its finalizers would wait for the stopped server.
        return lost_count == 0, "0 locks lost", f"{lost_count} of {len(offsets)} locks lost"


run_scenario(check_handoff)
