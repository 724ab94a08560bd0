#!/usr/bin/env python3
"""A change must clear the set-ID bits of a file without group execute permission as a local disk
does. With --control every caller is a member of the file's group.
"""

import itertools
import os

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

CALLS = ("os.pwrite(os.open(path, os.O_WRONLY), b'x', 0)", "os.truncate(path, 1)")


def list_outcomes(deployment, directory):
    outcomes = []
    for group_id in (2000,) if IS_CONTROL else (2000, 1000):
        writer = Worker(deployment)
        writer.check_code(f"os.setgroups([]); os.setgid({group_id}); os.setuid(1000)")
        for mode, call in itertools.product((0o2666, 0o6666), CALLS):
            path = os.path.join(directory, f"ledger-{len(outcomes)}")
            write_file(path, b"record")
            os.chown(path, 2000, 2000)
            os.chmod(path, mode)
            writer.check_code(f"path = {path!r}")
            outcomes.append((writer.run_code(call), oct(os.stat(path).st_mode)))
    return outcomes


def compare_with_local_disk():
    with Deployment() as deployment:
        directories = (deployment.directory, deployment.start_mount("first").path)
        return [list_outcomes(deployment, directory) for directory in directories]


run_scenario(compare_with_local_disk)
