#!/usr/bin/env python3
"""All members return with older disk images, and serve without an acknowledged write.

The images are newer than the commit position in etcd, and the writer has ended, so nothing proves
the loss and `health` is clean. With --control c keeps its disk.
"""

import time

from group_harness import IS_CONTROL, poll_until, run_scenario

# The intervals between two records of the commit position double, so the next one is at 15 s.
WARM_UP_SECONDS = 8


def write_ledger(group, data):
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, data)


def run_test(group):
    group.start_group("abc")
    deadline = time.monotonic() + WARM_UP_SECONDS
    while time.monotonic() < deadline:
        write_ledger(group, b"old")
        time.sleep(0.2)
    for name in "abc":
        group.copy_data(name, f"image-{name}")
    write_ledger(group, b"new")
    group.wait_for_primary()
    group.kill_processes("abc")
    for name in "ab" if IS_CONTROL else "abc":
        group.copy_data(f"image-{name}", name)
    group.start_members("abc")
    expected = "b'new', no service, or a failure of health"
    if not (primary := poll_until(lambda: group.find_primary("abc"), 20)):
        return group.find_primary() is None, expected, group.describe_member("a")
    with group.connect_client() as client, client.open("ledger", "r") as ledger:
        data = ledger.read(0, 3)
    health = group.run_command(primary, "admin", "health").stdout
    is_reported = "lacks acknowledged changes" in health
    return data == b"new" or is_reported, expected, f"{data}; health: {' '.join(health.split())}"


run_scenario(run_test)
