#!/usr/bin/env python3
"""A listing must end, and show each entry once, although the program renames each one and back.

With --control it renames nothing.
"""

import itertools
import os

from harness import IS_CONTROL, Deployment, run_scenario

# More than the server sends in one reply.
ENTRY_COUNT = 600


def rename_listed_entries():
    with Deployment() as deployment:
        mount = deployment.start_mount("mount")
        for index in range(ENTRY_COUNT):
            os.symlink("target", mount / str(index))
        names = []
        with os.scandir(mount.path) as entries:
            for entry in itertools.islice(entries, 2 * ENTRY_COUNT):
                names.append(entry.name)
                if not IS_CONTROL:
                    os.rename(entry.path, mount / "temporary")
                    os.rename(mount / "temporary", entry.path)
        template = "visit_count={} name_count={} next_listing_size={}"
        return (
            template.format(*[ENTRY_COUNT] * 3),
            template.format(len(names), len(set(names)), len(os.listdir(mount.path))),
        )


run_scenario(rename_listed_entries)
