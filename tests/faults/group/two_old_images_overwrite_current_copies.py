#!/usr/bin/env python3
"""Two members with old disk images elect each other, and three complete copies are discarded.

All five members lose power. a and b return first, with older images, and c, d and e 5 s later.
--control gives only a an older image.
"""

import time

from group_harness import IS_CONTROL, make_record, parse_record, poll_until, run_scenario


def write_record(group, text):
    with group.connect_client() as client, client.open("ledger", "c+") as ledger:
        ledger.write(0, make_record(text))


def run_test(group):
    group.start_group("abcde")
    write_record(group, "before the images")
    time.sleep(0.5)
    group.kill_processes("ab")
    for name in "ab":
        group.copy_data(name, f"image-{name}")
    group.start_members("ab")
    group.wait_for_primary()
    write_record(group, "after the images")
    group.move_primary("c")
    group.kill_processes("abcde")
    for name in "a" if IS_CONTROL else "ab":
        group.copy_data(f"image-{name}", name)
    group.start_members("ab")
    time.sleep(5)
    group.start_members("cde")
    expected = "the record 'after the images', or no service"
    if not poll_until(lambda: group.find_primary("abcde"), 20):
        return group.find_primary() is None, expected, group.describe_member("c")
    print(*(line for line in group.read_log("e").splitlines() if "discard" in line), sep="\n")
    with group.connect_client() as client, client.open("ledger") as ledger:
        record = parse_record(ledger.read(0, 4096))
    return record == "after the images", expected, f"all five are in sync, with {record!r}"


run_scenario(run_test)
