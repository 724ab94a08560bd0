#!/usr/bin/env python3
"""Usage: group_of_previous_release.py GROUP SCRIPT [OPTION...]

Runs another script of this directory with release 0.5.0 in one group, as in a rolling upgrade.
"""

import os
import runpy
import sys
from pathlib import Path

import cluster_harness

GROUP_NAME, SCRIPT_NAME = sys.argv[1:3]
PREVIOUS_PROGRAM = Path(os.environ["RANGEFS_0_5_0"], "build/rangefs")
start_process = cluster_harness.Cluster.start_process


def start_mixed_process(cluster, name, command, **options):
    if name.startswith(f"{GROUP_NAME}-"):
        command = [PREVIOUS_PROGRAM, *command[1:]]
    return start_process(cluster, name, command, **options)


cluster_harness.Cluster.start_process = start_mixed_process
runpy.run_path(str(Path(__file__).with_name(f"{SCRIPT_NAME}.py")), run_name="__main__")
