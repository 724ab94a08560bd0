#!/usr/bin/env python3
"""A last copy that was not in sync lets a revoked client reclaim its lock and write.

c misses the revocation, and continues with two empty members, or with --alone without a group.
--control keeps c in sync.
"""

import signal
import subprocess
import sys

from group_harness import (
    IS_CONTROL,
    HarnessError,
    call_with_timeout,
    get_address,
    run_scenario,
    wait_until,
)

HOLDER_PROGRAM = """
import rangefs, sys
ledger = rangefs.Client(sys.argv[1:]).open("ledger")
lock = ledger.lock(0, 4096)
print("locked", flush=True)
input()
try:
    ledger.write(0, b"stale")
    ledger.commit()
    print("written", flush=True)
except OSError as error:
    print("failed with", type(error).__name__, flush=True)
"""


def run_test(group):
    group.serve_options = ["--lease-seconds=8"]
    group.start_group("abc")
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, b"first")
    holder = group.processes["holder"] = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, *map(get_address, "abc")],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if holder.stdout.readline() != "locked\n":
        raise HarnessError("the holder did not acquire its lock")
    group.wait_for_primary()
    if not IS_CONTROL:
        group.stop_members("c")
    holder.send_signal(signal.SIGSTOP)
    group.connect_client().open("ledger", timeout=30).lock(0, 4096, timeout=30)

    group.kill_processes(group.list_running_members())
    group.delete_data("ab")
    group.delete_etcd_key()
    holder.send_signal(signal.SIGCONT)
    if is_alone := "--alone" in sys.argv:
        (group.directory / "c/replica.json").unlink()
    group.start_members("c" if is_alone else "abc", is_single_server=is_alone)
    wait_until(lambda: group.run_command("c", "admin", "clients").returncode == 0, "c to serve")
    print(file=holder.stdin, flush=True)
    result = str(call_with_timeout(lambda: holder.stdout.readline().strip(), 40))
    data = call_with_timeout(lambda: group.connect_client().open("ledger", "r").read(0, 5), 30)
    return (
        result.startswith("failed") and data == b"first",
        "the revoked holder's write fails, and the record is b'first'",
        f"the write: {result}; the record is {data!r}",
    )


run_scenario(run_test)
