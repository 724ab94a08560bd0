#!/usr/bin/env python3
"""A local program that reconnects during a temporary seteuid keeps running as that other user.

With --control the server restarts after the program has regained its user ID.
"""

import subprocess
import sys

from harness import IS_CONTROL, PYTHON_PACKAGE_DIRECTORY, Server, run_scenario, poll_until

PROGRAM_TEXT = """
import os, sys, rangefs
client = rangefs.Client(sys.argv[1])
ledger = client.open("ledger", "c+")
lock = ledger.lock()

def write_after_restart():
    print("ready", flush=True)
    sys.stdin.readline()
    client.open("marker", "c+", permissions=0o666).close()

os.seteuid(1001)
if "--control" not in sys.argv:
    write_after_restart()
os.seteuid(0)
if "--control" in sys.argv:
    write_after_restart()
client.open("report", "c+").close()
client.remove("report")
ledger.write(0, b"still locked")
client.close()
"""


def check_owner():
    with Server("--log-size-mib", "32", "--no-root-squash") as server:
        program = subprocess.Popen(
            [sys.executable, "-B", "-c", PROGRAM_TEXT, f"127.0.0.1:{server.port}"]
            + IS_CONTROL * ["--control"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            env={"PYTHONPATH": PYTHON_PACKAGE_DIRECTORY},
        )
        program.stdout.readline()
        server.kill()
        server.start()
        program.stdin.write(b"\n")
        exit_code = program.wait(60)
        audit_path = server.data_directory / "audit.log"
        poll_until(lambda: audit_path.exists() and b'"/report"' in audit_path.read_bytes(), 30)
        uids = [event["uid"] for event in server.read_audit_events() if event["event"] == "remove"]
    return (exit_code, uids) == (0, [0]), "exit_code=0 uids=[0]", f"{exit_code=} {uids=}"


run_scenario(check_owner)
