#!/usr/bin/env python3
"""Two of three members return with images that are newer than the commit position in etcd.

The images are taken while the group is idle. --control gives only a its image.
"""

from group_harness import IS_CONTROL, poll_until, run_scenario


def write_ledger(group, data):
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, data)


def run_test(group):
    group.start_group("abc")
    write_ledger(group, b"old")
    for name in "ab":
        group.copy_data(name, f"image-{name}")
    write_ledger(group, b"new")
    group.kill_processes("abc")
    for name in "a" if IS_CONTROL else "ab":
        group.copy_data(f"image-{name}", name)
    group.start_members("ab")
    expected = "b'new', or no service"
    if not poll_until(lambda: group.find_primary(candidates="ab"), 20):
        return True, expected, "no service"
    with group.connect_client() as client, client.open("ledger", "r") as ledger:
        data = ledger.read(0, 3)
    return data == b"new", expected, str(data)


run_scenario(run_test)
