#!/usr/bin/env python3
"""Two of three members return with images that are newer than the commit position in etcd.

The images are taken while the group is idle, and are restored as new directories. With --overwrite
they are copied over the existing files. With --block-level only the files that differ get their old
contents, in place, as after a rollback of the device. --control gives only a its image.
With --commit-majority, a write need not be on c, so the power fails only once it is.
"""

import filecmp
import subprocess
import sys

from group_harness import COMMITS_ON_MAJORITY, IS_CONTROL, poll_until, run_scenario, wait_until


def write_ledger(group, data):
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, data)


def create_image(group, name):
    """Returns False if `cp` fails, as it does when the running member renames a temporary file."""
    try:
        group.copy_data(name, f"image-{name}")
    except subprocess.CalledProcessError:
        return False
    return True


def restore_image(group, name):
    image, directory = group.directory / f"image-{name}", group.directory / name
    if "--overwrite" in sys.argv:
        subprocess.run(["cp", "-aT", image, directory], check=True, timeout=60)
    elif "--block-level" in sys.argv:
        for source in image.rglob("*"):
            target = directory / source.relative_to(image)
            if source.is_file() and not filecmp.cmp(source, target, shallow=False):
                target.write_bytes(source.read_bytes())
    else:
        group.copy_data(image.name, name)


def run_test(group):
    group.start_group("abc")
    write_ledger(group, b"old")
    for name in "ab":
        wait_until(lambda: create_image(group, name), f"an image of {name}")
    write_ledger(group, b"new")
    if COMMITS_ON_MAJORITY:
        wait_until(lambda: group.get_member_status("a", "c")["lag_milliseconds"] == 0, "c")
    group.kill_processes("abc")
    for name in "a" if IS_CONTROL else "ab":
        restore_image(group, name)
    group.start_members("ab")
    expected = "b'new', at the latest when c returns"
    timeout = 5 if "--overwrite" in sys.argv else 20
    if not poll_until(lambda: group.find_primary(candidates="ab"), timeout):
        group.start_members("c")
        group.wait_for_primary()
    with group.connect_client() as client, client.open("ledger", "r") as ledger:
        data = ledger.read(0, 3)
    return data == b"new", expected, str(data)


run_scenario(run_test)
