#!/usr/bin/env python3
"""Under a lock, `sendfile` returns truncated bytes after a `truncate` through a bind mount.

The mount cannot trace its callers. Another client renames a file that is bound to a path, so the
new name gets a new inode. A `truncate` of that path changes the old inode, and the open one keeps
its size and pages until the next lock or stat. The call may fail with ESTALE instead, as an open of
that path does, and must then change nothing. With --control the file is not renamed.
"""

import os
import subprocess

from harness import (IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, get_outcome, hold_lock, read_file,
                     read_with_sendfile, run_scenario, write_file)


def send_after_truncation():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=UNTRACEABLE_PREFIX)
        other = deployment.start_mount("other")
        write_file(other / "old", b"header;removed")
        bind_path = deployment.get_path("bound")
        write_file(bind_path, b"")
        subprocess.run(["mount", "--bind", mount / "old", bind_path], check=True)
        deployment.mountpoints.append(bind_path)
        name = "old" if IS_CONTROL else "new"
        os.rename(other / "old", other / name)
        descriptor = os.open(mount / name, os.O_RDWR)
        with hold_lock(descriptor):
            assert read_with_sendfile(descriptor, 100) == b"header;removed"
            outcome = get_outcome(lambda: os.truncate(bind_path, len(b"header;")))
            expected = b"header;removed" if outcome == "ESTALE" and not IS_CONTROL else b"header;"
            return [expected] * 2, [read_with_sendfile(descriptor, 100), read_file(other / name)]


run_scenario(send_after_truncation)
