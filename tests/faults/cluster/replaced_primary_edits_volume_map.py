#!/usr/bin/env python3
"""A primary that has handed over because its disk stalls must not edit the volume map.

It marks new volumes as failed, although its successor serves. With --control the former primary
is killed after the handover.
"""

import os
import pathlib
import subprocess
from unittest import mock

from cluster_harness import IS_CONTROL, run_scenario, wait_until

VOLUME_COUNT = 6


def add_volumes(cluster):
    shim_path, stall_path = cluster.directory / "shim.so", cluster.directory / "stall"
    source_path = pathlib.Path(__file__).parents[1] / "core" / "stall_write.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    member = cluster.root.members[0]
    member.stop_server()
    with mock.patch.dict(os.environ, LD_PRELOAD=str(shim_path), STALL_PATH=str(stall_path)):
        member.start_server()
    cluster.root.move_primary(member)
    client = cluster.connect_client()
    stall_path.touch()
    client.make_directory("reports")
    wait_until(lambda: cluster.root.find_primary(2) not in (None, member))
    if IS_CONTROL:
        member.stop_server()
    results = [
        cluster.run_cluster_command("add-volume", f"/volume{index}", "--group=east")
        for index in range(VOLUME_COUNT)
    ]
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    return not errors, "every volume is added", f"{len(errors)} of {VOLUME_COUNT} fail {errors[:1]}"


run_scenario(add_volumes, ["main", "east"])
