#!/usr/bin/env python3
"""An open directory keeps its old mode after another client has changed and then removed it.

With --control the descriptor's attributes are read in between, as the differential test does.
"""

import os

from harness import IS_CONTROL, Deployment, run_scenario


def read_mode_after_removal():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        os.mkdir(first / "reports", 0o755)
        descriptor = os.open(first / "reports", os.O_RDONLY)
        os.fstat(descriptor)
        os.chmod(second / "reports", 0o500)
        if IS_CONTROL:
            os.fstat(descriptor)
        os.rmdir(second / "reports")
        return oct(0o500), oct(os.fstat(descriptor).st_mode & 0o777)


run_scenario(read_mode_after_removal)
