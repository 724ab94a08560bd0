#!/usr/bin/env python3
"""An ftruncate to the file's current size sets its modification time, as on a local disk.

The mount may not trace the caller, so the request equals the kernel's rollback of a failed write.
The caller has lost its write permission since the open. With --control the mount may trace it.
"""

import os

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, run_scenario, write_file


def truncate_to_current_size():
    with Deployment() as deployment:
        mount = deployment.start_mount("first", prefix=() if IS_CONTROL else UNTRACEABLE_PREFIX)
        path = mount / "journal"
        write_file(path, b"header;")
        os.chmod(path, 0o666)
        writer = Worker(deployment)
        writer.check_code("os.setgid(1000); os.setuid(1000)")
        writer.check_code(f"descriptor = os.open({path!r}, os.O_WRONLY)")
        os.chmod(path, 0o444)
        os.utime(path, (1, 1))
        writer.check_code("os.ftruncate(descriptor, 7)")
        status = os.stat(path)
        return (7, True), (status.st_size, status.st_mtime > 1)


run_scenario(truncate_to_current_size)
