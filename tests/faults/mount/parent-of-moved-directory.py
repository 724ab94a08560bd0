#!/usr/bin/env python3
"""After another mount has moved a directory, its ".." must be the new parent.

With --control the mount that has the directory open moves it.
"""

import os

from harness import IS_CONTROL, Deployment, run_scenario


def move_open_directory():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        os.makedirs(first / "inbox/batch")
        os.mkdir(first / "done")
        descriptor = os.open(first / "inbox/batch", os.O_RDONLY)
        mover = first if IS_CONTROL else second
        os.rename(mover / "inbox/batch", mover / "done/batch")
        return os.stat(second / "done").st_ino, os.stat("..", dir_fd=descriptor).st_ino


run_scenario(move_open_directory)
