#!/usr/bin/env python3
"""RWF_NOAPPEND from outside the mount's PID namespace appends. With --control it is inside.

With --former-end its offset is the size from before another client's write, which the kernel still
has, because the descriptor is write-only.
"""

import os
import sys

from harness import IS_CONTROL, Deployment, get_outcome, read_file, run_scenario

RWF_NOAPPEND = 0x20


def overwrite_record():
    with Deployment() as deployment:
        prefix = () if IS_CONTROL else ("unshare", "--pid", "--fork", "--kill-child")
        mount = deployment.start_mount("first", prefix=prefix)
        access = os.O_WRONLY if "--former-end" in sys.argv else os.O_RDWR
        descriptor = os.open(mount / "ledger", access | os.O_CREAT | os.O_APPEND)
        writer = descriptor
        if "--former-end" in sys.argv:
            writer = os.open(deployment.start_mount("second") / "ledger", os.O_WRONLY)
        os.write(writer, b"old record")
        outcome = get_outcome(lambda: os.pwritev(descriptor, [b"new"], 0, RWF_NOAPPEND))
        print("pwritev2:", outcome)
        return b"new record" if outcome == 3 else b"old record", read_file(mount / "ledger")


run_scenario(overwrite_record)
