#!/usr/bin/env python3
"""An ftruncate to the kernel's outdated copy of the size removes what another mount has appended.

Its request equals the kernel's rollback of a failed write. With --untraceable the mount cannot tell
them apart, and Python repeats the call after EINTR.
"""

import os
import sys

from harness import UNTRACEABLE_PREFIX, Deployment, read_file, run_scenario, write_file


def truncate_appended_records():
    with Deployment() as deployment:
        prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
        first = deployment.start_mount("first", prefix=prefix)
        second = deployment.start_mount("second")
        write_file(first / "journal", b"header;")
        descriptor = os.open(first / "journal", os.O_WRONLY)
        contents = set()
        for _ in range(20):
            with open(second / "journal", "ab") as journal:
                journal.write(b"record;")
            os.ftruncate(descriptor, len(b"header;"))
            contents.add(read_file(second / "journal"))
        return {b"header;"}, contents


run_scenario(truncate_appended_records)
