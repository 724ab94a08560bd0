#!/usr/bin/env python3
"""After a switchover, a stopped client without a lock blocks its open file's locks for a lease."""

import signal
import subprocess
import sys
import time

from group_harness import (
    IS_CONTROL,
    RECORD_SIZE,
    HarnessError,
    call_with_timeout,
    get_address,
    make_record,
    run_scenario,
)

LEASE_SECONDS = 10
MAX_UPDATE_SECONDS = 2
OPENER_PROGRAM = """
import signal, sys
sys.path.insert(0, "build/python")
import rangefs
ledger = rangefs.Client(sys.argv[1:], delegations=False).open("ledger", "c+", permissions=0o666)
print("opened", flush=True)
signal.pause()
"""


def measure_update(ledger):
    """Returns the duration of a locked update in seconds, and its error or None."""
    start_time = time.monotonic()
    error = call_with_timeout(
        lambda: ledger.lock(0, RECORD_SIZE).write_and_release(make_record("posted")),
        3 * LEASE_SECONDS,
    )
    return time.monotonic() - start_time, error


def run_test(group):
    group.serve_options = [f"--lease-seconds={LEASE_SECONDS}"]
    group.start_group("abc")
    opener = group.processes["opener"] = subprocess.Popen(
        [sys.executable, "-B", "-c", OPENER_PROGRAM, *map(get_address, "abc")],
        stdout=subprocess.PIPE,
        text=True,
    )
    if opener.stdout.readline() != "opened\n":
        raise HarnessError("the opener did not open the file")
    # With --control the opener keeps running.
    if not IS_CONTROL:
        opener.send_signal(signal.SIGSTOP)
    ledger = group.connect_client().open("ledger")
    seconds_before, error = measure_update(ledger)
    if error:
        raise HarnessError(f"the update before the switchover failed: {error!r}")
    group.check_command("a", "admin", "switchover", "--to=b")
    seconds_after, error = measure_update(ledger)
    return (
        error is None and max(seconds_before, seconds_after) < MAX_UPDATE_SECONDS,
        f"an update takes under {MAX_UPDATE_SECONDS} s before and after the switchover",
        (
            f"an update takes {seconds_before:.2f} s before and {seconds_after:.2f} s after the"
            f" switchover; error: {error!r}"
        ),
    )


run_scenario(run_test)
