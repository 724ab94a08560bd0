#!/usr/bin/env python3
"""`add-volume` on an empty directory makes a running mount of that directory stale for good.

--control   the volume is added before the mount starts
"""

import errno

from cluster_harness import IS_CONTROL, run_scenario
from common import poll_until, write_file


def try_create(path):
    try:
        write_file(path, b"record")
        return "created"
    except OSError as error:
        return errno.errorcode[error.errno]


def check_mount_of_volume(cluster):
    with cluster.connect_client() as client:
        client.make_directory("east", 0o777)
    if IS_CONTROL:
        cluster.add_volume("/east", "east")
    mountpoint, _ = cluster.start_mount("mount", subdirectory="/east")
    if not IS_CONTROL:
        cluster.add_volume("/east", "east")
    poll_until(lambda: try_create(mountpoint / "ledger") == "created", 5)
    outcome = try_create(mountpoint / "ledger")
    return outcome == "created", "created", outcome


run_scenario(check_mount_of_volume, ["main", "east"])
