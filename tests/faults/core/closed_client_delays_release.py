#!/usr/bin/env python3
"""A Client that was closed long ago keeps a killed program's locks for the lease.

A program uses a second Client for one file of an unrelated server, and closes it. That server is
stopped. The program is killed. Its instance file still lists that server, so the successor waits
for it without a bound. The successor also keeps trying to reach that server, so its
`prepare_for_suspend` fails, even after it has the lock.

With --control the program never connects to the second server.
"""

import subprocess

import common
import harness

LEASE_SECONDS = 15
MAX_WAIT_SECONDS = 10
ARCHIVE_ADDRESS = "127.0.0.1:2050"


def lock_after_kill(environment, is_control):
    environment.start_server("--lease-seconds", LEASE_SECONDS)
    archive_server = environment.spawn_process(
        [common.PROGRAM, "serve", "--data-dir", environment.get_path("archive")]
        + ["--listen", ARCHIVE_ADDRESS, "--no-root-squash", "--log-size-mib=32", "--threads=1"],
        "archive",
        stdout=subprocess.PIPE,
    )
    if b"listening" not in archive_server.stdout.readline():
        raise harness.HarnessError("the second server did not start")
    program = environment.start_client("program")
    if not is_control:
        program.run_source(f"with rangefs.Client({ARCHIVE_ADDRESS!r}) as c: c.open('x', 'x+')")
    archive_server.terminate()
    archive_server.wait(60)
    program.run_source("lock = client.open('ledger', 'x+').lock()")
    program.kill_process()
    successor = environment.start_client("successor")
    wait_seconds = successor.check_source("lock = client.open('ledger').lock()", 60).seconds
    error = successor.try_command("lock.release(); client.prepare_for_suspend(5)")["error"]
    return (
        wait_seconds < MAX_WAIT_SECONDS and error is None,
        f"the successor has the lock within {MAX_WAIT_SECONDS} s, and can prepare for a suspend",
        f"the lock took {wait_seconds:.1f} s; prepare_for_suspend: {error or 'ok'}",
    )


harness.run_scenario(lock_after_kill)
