#!/usr/bin/env python3
"""A server becomes a member while its mount of 0.3.0, which cannot follow a failover, still runs.

--control starts that mount with this version.
"""

import os

from group_harness import IS_CONTROL, PROGRAM, run_scenario, wait_until
from host_mount_holder import create_mountpoint, start_holder


def run_test(group):
    mountpoint = create_mountpoint(group)
    group.write_config("abc")
    group.start_etcd()
    group.start_members("bc")
    group.serve_options = [f"--mount={mountpoint}"]
    program = PROGRAM if IS_CONTROL else os.environ["RANGEFS_0_3_0"] + "/build/rangefs"
    group.start_members("a", program, is_single_server=True)
    start_holder(group, mountpoint)
    group.stop_members("a")
    group.start_members("a")
    wait_until(lambda: group.processes["a"].poll() or group.find_primary(), "service or a refusal")
    is_refused = "unmount it first" in group.read_log("a")
    return is_refused != IS_CONTROL, "only the earlier mount is refused", f"{is_refused=}"


run_scenario(run_test)
