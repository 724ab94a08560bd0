#!/usr/bin/env python3
"""`rangefs mount ROOT:/east` neither mounts nor fails while group east is down.

With --control the addresses are those of east itself.
"""

import subprocess
import time

from cluster_harness import IS_CONTROL, PROGRAM, run_scenario

TIMEOUT_SECONDS = 30


def check_timeout(cluster):
    cluster.add_volume("/east", "east")
    cluster.groups["east"].stop_members()
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    cluster.mountpoints.append(mount_point)
    source = cluster.groups["east" if IS_CONTROL else "main"].get_addresses() + ":/east"
    start_time = time.monotonic()
    process = cluster.start_process(
        "mount", [PROGRAM, "mount", source, mount_point, "-o", "connect_timeout=3"]
    )
    try:
        actual = (
            f"exit code {process.wait(TIMEOUT_SECONDS)} after {time.monotonic() - start_time:.1f} s"
        )
    except subprocess.TimeoutExpired:
        actual = f"still waiting after {TIMEOUT_SECONDS} s"
    return process.poll() is not None, "a failure after about 3 s", actual


run_scenario(check_timeout, ["main", "east"])
