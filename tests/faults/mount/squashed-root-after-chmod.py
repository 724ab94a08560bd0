#!/usr/bin/env python3
"""Squashed root must lose its cached names below a directory as soon as a chmod makes it private.

The owner calls chmod on root's mount, and then on another. With --control the mode stays 0755.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, get_outcome, read_file, run_scenario


def read_after_chmod():
    with Deployment(squashes_root=True) as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        owner = Worker(deployment)
        owner.check_code("os.setgroups([]); os.setgid(1000); os.setuid(1000); _ = os.umask(0o22)")
        path = first / "private/2027/payroll"
        owner.check_code(f"os.makedirs({os.path.dirname(path)!r}); write_file({path!r}, b'salary')")
        outcomes = set()
        for mount in (first, second) * 5:
            owner.check_code(f"os.chmod({mount / 'private'!r}, 0o755)")
            assert read_file(path) == read_file(path) == b"salary"
            owner.check_code(f"os.chmod({mount / 'private'!r}, {0o755 if IS_CONTROL else 0o700})")
            outcomes.add(get_outcome(lambda: read_file(path)))
        return {b"salary" if IS_CONTROL else "EACCES"}, outcomes


run_scenario(read_after_chmod)
