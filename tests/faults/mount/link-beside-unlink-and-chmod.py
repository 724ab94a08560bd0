#!/usr/bin/env python3
"""A link of an existing file must succeed while another client keeps changing the file's mode.

Two processes of one mount link and unlink the file, and three examine it by path and descriptor.
With --control the mode does not change.
"""

import collections
import os
import time

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario, write_file

DURATION_SECONDS = 20
LINK_AND_UNLINK = """
while True:
    if get_outcome(lambda: os.link('ledger', 'second/link')) is None:
        os.unlink('second/link')
"""
CHANGE_MODE = """
for index in range(1 << 60):
    os.chmod('ledger', 0o600 | index % 64)
    time.sleep(0.0005)
"""
EXAMINE_CALLS = ("os.stat('ledger')", "os.stat('ledger')", "os.fstat(descriptor)")


def link_repeatedly():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        write_file(other / "ledger", b"record")
        for name in ("first", "second"):
            os.mkdir(other / name)

        def start_loop(directory, code):
            worker = Worker(deployment)
            worker.check_code(f"os.chdir({directory!r}); descriptor = os.open('ledger', os.O_PATH)")
            worker.send_code(code)

        start_loop(mount.path, LINK_AND_UNLINK)
        for call in EXAMINE_CALLS:
            start_loop(mount.path, f"while True: {call}")
        if not IS_CONTROL:
            start_loop(other.path, CHANGE_MODE)
        outcomes = collections.Counter()
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            outcome = get_outcome(lambda: os.link(mount / "ledger", mount / "first/link"))
            outcomes[outcome] += 1
            if outcome is None:
                os.unlink(mount / "first/link")
        print(f"link_count={outcomes.pop(None, 0)}")
        return {}, dict(outcomes)


run_scenario(link_repeatedly)
