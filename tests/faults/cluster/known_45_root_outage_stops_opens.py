#!/usr/bin/env python3
"""While the root group is down, a mount cannot open a known path in group east.

With --control group west is down instead.
"""

import time

from cluster_harness import IS_CONTROL, run_scenario


def check_open(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    mount_point, _ = cluster.start_mount("mount")
    program = cluster.start_agent("program")
    source = f"os.close(os.open('{mount_point}/east/ledger', os.O_RDWR | os.O_CREAT)) or 'opened'"
    program.run_source(source)
    cluster.groups["west" if IS_CONTROL else "main"].stop_members()
    time.sleep(1)
    actual = program.try_source(source, 10)
    return actual == "'opened'", "'opened' within 10 s", actual


run_scenario(check_open, ["main", "east", "west"])
