#!/usr/bin/env python3
"""A working directory must reach its former parent after another mount has moved that below it.

With --control the same mount moves them.
"""

import os

from harness import IS_CONTROL, Deployment, get_outcome, read_file, run_scenario, write_file


def read_in_former_parent():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        os.makedirs(first / "outer/middle/inner")
        write_file(first / "outer/middle/ledger", b"record")
        os.chdir(first / "outer/middle/inner")
        mover = first if IS_CONTROL else second
        os.rename(mover / "outer/middle/inner", mover / "inner")
        os.rename(mover / "outer", mover / "inner/outer")
        return b"record", get_outcome(lambda: read_file("outer/middle/ledger"))


run_scenario(read_in_former_parent)
