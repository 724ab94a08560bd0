#!/usr/bin/env python3
"""A repeated `add-volume` with another owner and mode exits with 0, and applies neither.

With --control the first command is left out.
"""
import os

from cluster_harness import IS_CONTROL, run_scenario


def check_mode(cluster):
    cluster.add_volume("/other", "east")
    if not IS_CONTROL:
        cluster.add_volume("/payroll", "east")
    result = cluster.run_cluster_command(
        "add-volume", "/payroll", "--group=east", "--gid=500", "--mode=2770"
    )
    status = os.stat(cluster.start_mount("mnt")[0] / "payroll")
    actual = f"mode={status.st_mode & 0o7777:o} gid={status.st_gid}"
    return (
        actual == "mode=2770 gid=500" or result.returncode != 0,
        "mode=2770 gid=500, or a failure",
        f"status {result.returncode}; {result.stdout.strip()}; {actual}",
    )


run_scenario(check_mode, ["main", "east"])
