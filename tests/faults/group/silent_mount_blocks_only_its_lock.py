#!/usr/bin/env python3
"""The primary and a mount fall silent together. Only the mount's locked record may wait."""

import fcntl
import os
import signal
import time

from group_harness import (
    IS_CONTROL,
    RECORD_SIZE,
    call_with_timeout,
    make_record,
    run_scenario,
)

LEASE_SECONDS = 30
MAX_UPDATE_SECONDS = LEASE_SECONDS / 3
RELEASED_OFFSET = 0
HELD_OFFSET = RECORD_SIZE


def run_test(group):
    group.use_default_timing()
    group.serve_options = [f"--lease-seconds={LEASE_SECONDS}"]
    group.start_group("abc")
    ledger = group.connect_client(delegations=False).open("ledger", "c+", permissions=0o666)
    for offset in (RELEASED_OFFSET, HELD_OFFSET):
        ledger.lock(offset, RECORD_SIZE).write_and_release(make_record("opening"))
    descriptor = os.open(group.mount_export("mount") / "ledger", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, RECORD_SIZE, RELEASED_OFFSET)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, RECORD_SIZE, RELEASED_OFFSET)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, RECORD_SIZE, HELD_OFFSET)
    # With --control the mount keeps running.
    group.send_signal(["a"] if IS_CONTROL else ["a", "mount"], signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        update_error = call_with_timeout(
            lambda: ledger.lock(RELEASED_OFFSET, RECORD_SIZE).write_and_release(
                make_record("posted")
            ),
            MAX_UPDATE_SECONDS,
        )
        update_seconds = time.monotonic() - start_time
        conflict = call_with_timeout(
            lambda: ledger.lock(HELD_OFFSET, RECORD_SIZE, timeout=1), MAX_UPDATE_SECONDS
        )
    finally:
        group.send_signal(["mount"], signal.SIGCONT)
    os.pwrite(descriptor, make_record("reclaimed"), HELD_OFFSET)
    os.close(descriptor)
    return (
        update_error is None and conflict is not None,
        f"the released record is updated within {MAX_UPDATE_SECONDS} s, and the held one waits",
        (
            f"the update ended after {update_seconds:.2f} s with error {update_error!r};"
            f" the lock of the held record ended with error {conflict!r}"
        ),
    )


run_scenario(run_test)
