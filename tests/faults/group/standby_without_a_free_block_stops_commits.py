#!/usr/bin/env python3
"""Another program keeps taking every free block of the only standby's disk, and the group stops.

A client appends until a write fails or hangs, and another one then removes a file.
--control fills the primary's disk instead.
"""

import os
import threading
import time

from group_harness import IS_CONTROL, call_with_timeout, run_scenario, wait_until

TIMEOUT_SECONDS = 15
MIB = 1 << 20


def run_test(group):
    for name in "ab":
        group.mount_tmpfs(name, 300)
    group.start_group("ab")
    writer, remover = (group.connect_client(delegations=False) for _ in range(2))
    data = os.urandom(MIB)
    with writer.open("obsolete", "x+") as file:
        file.write(0, data * 40)
    file = writer.open("export", "x+")
    group.wait_for_primary()
    path = group.directory / ("a" if IS_CONTROL else "b") / "other-program"
    other_file = open(path, "wb", buffering=0)

    def take_free_blocks():
        while True:
            try:
                other_file.write(bytes(MIB))
            except OSError:
                time.sleep(0.005)

    threading.Thread(target=take_free_blocks, daemon=True).start()
    wait_until(lambda: os.statvfs(path).f_bavail == 0, "a full disk")
    for index in range(200):
        if error := call_with_timeout(lambda: file.write(index * MIB, data), TIMEOUT_SECONDS):
            break
    removal = call_with_timeout(lambda: remover.remove("obsolete"), TIMEOUT_SECONDS)
    return (
        not isinstance(error, TimeoutError) and removal is None,
        "a write fails with ENOSPC, and the removal succeeds",
        f"write {index}: {error!r}; {removal=}; {group.describe_member('a')}",
    )


run_scenario(run_test)
