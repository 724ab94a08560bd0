#!/usr/bin/python3
"""Runs the manual's procedures on a replica group in random order, under load, against a model.

Needs root and etcd.
"""

import argparse
import ctypes
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

from group import Group

CLONE_NEWNET = 0x40000000
SKIP_STATUS = 77


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=2, help="runs of each procedure")
    parser.add_argument("--procedures", nargs="+", help="in this order, instead of all")
    default_build_directory = pathlib.Path(__file__).resolve().parents[2] / "build"
    parser.add_argument("--build-directory", type=pathlib.Path, default=default_build_directory)
    return parser.parse_args()


def main():
    options = parse_options()
    # The group uses fixed loopback addresses.
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        print("cannot create a network namespace")
        return SKIP_STATUS
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sys.path.insert(0, str(options.build_directory / "python"))
    from procedures import PROCEDURE_NAMES, Procedures

    directory = pathlib.Path(tempfile.mkdtemp(prefix="rangefs-procedures-"))
    group = Group(options.build_directory / "rangefs", directory)
    try:
        procedures = Procedures(group, options.seed)
        names = PROCEDURE_NAMES * options.round_count
        for name in options.procedures or procedures.generator.sample(names, len(names)):
            print(time.strftime("%T"), name, flush=True)
            procedures.run_procedure(name)
        procedures.load.stop_clients()
    except BaseException:
        traceback.print_exc()
        print(f"FAILED with seed={options.seed}; the logs are in {directory}", flush=True)
        group.kill_processes(*group.processes)
        os._exit(1)  # The load's threads would wait for the group.
    group.kill_processes(*group.processes)
    shutil.rmtree(directory)
    print("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
