#!/usr/bin/env python3
"""`link` fails with ENOENT for a file that exists, after another link to it was removed.

Other processes on the mount write the file and call `stat` on it. With --control they do not.
With --untraceable the callers are outside the mount's PID namespace.
"""

import os
import sys
import time

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    Worker,
    get_outcome,
    run_scenario,
    write_file,
)

MAX_LINK_COUNT = 1000


def create_and_remove_links():
    with Deployment() as deployment:
        prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
        mount = deployment.start_mount("first", prefix=prefix)
        path = mount / "ledger"
        write_file(path, b"x")
        if not IS_CONTROL:
            reader, writer = Worker(deployment), Worker(deployment)
            reader.check_code(f"path = {path!r}")
            writer.check_code(f"ledger = os.open({path!r}, os.O_RDWR)")
            reader.send_code("while True: os.stat(path)")
            writer.send_code("while True: os.pwrite(ledger, b'x', 0)")
        deadline = time.monotonic() + 15
        for _ in range(MAX_LINK_COUNT):
            error_name = get_outcome(lambda: os.link(path, mount / "copy"))
            if error_name or time.monotonic() > deadline:
                break
            os.unlink(mount / "copy")
        return "success", error_name or "success"


run_scenario(create_and_remove_links)
