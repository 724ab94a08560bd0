#!/usr/bin/env python3
"""A step of the members' wall clocks at the start of an etcd outage stops the group until its end.

The primary has noticed the outage, and the standbys have not yet. The step ends its lease, and
counts as time without service, so it hands over at once. Nobody can claim the next epoch.

To force that order, the primary loses etcd first. With --unforced all lose it together, and the
script repeats the outage until the primary notices it first.
With --stall the members are paused for 1.5 s instead. With --control neither happens.
"""

import pathlib
import signal
import struct
import subprocess
import sys
import time

from group_harness import IS_CONTROL, poll_until, run_scenario, wait_until


def reaches_etcd(group, name):
    return group.get_status(name)["etcd_available"]


def begin_outage(group):
    """Returns whether only the primary has noticed it."""
    wait_until(lambda: all(reaches_etcd(group, name) for name in "abc"), "etcd")
    group.move_primary("a")
    if "--unforced" not in sys.argv:
        group.partition_network("a", ["etcd"])
        wait_until(lambda: not reaches_etcd(group, "a"), "the primary's loss of etcd")
    group.send_signal(["etcd"], signal.SIGSTOP)
    wait_until(lambda: not reaches_etcd(group, "a"), "the primary's loss of etcd")
    if reaches_etcd(group, "b") or reaches_etcd(group, "c"):
        return True
    group.send_signal(["etcd"], signal.SIGCONT)
    group.restore_network()
    return False


def run_test(group):
    library_path, offset_path = group.directory / "clock.so", group.directory / "clock-offset"
    source_path = pathlib.Path(__file__).with_name("wall_clock_offset.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    offset_path.write_bytes(bytes(8))
    group.write_config("abc")
    group.start_etcd()
    wrapper = ["env", f"LD_PRELOAD={library_path}", f"WALL_CLOCK_OFFSET_FILE={offset_path}"]
    group.start_members("abc", wrapper=wrapper)
    group.wait_for_primary()
    wait_until(lambda: begin_outage(group), "an outage that the primary notices first", 120)
    if "--stall" in sys.argv and not IS_CONTROL:
        group.send_signal("abc", signal.SIGSTOP)
        time.sleep(1.5)
        group.send_signal("abc", signal.SIGCONT)
    elif not IS_CONTROL:
        with open(offset_path, "r+b") as offset_file:
            offset_file.write(struct.pack("q", 2))
    time.sleep(2)
    primary = poll_until(group.find_primary, 10)
    handovers = [line for line in group.read_log("a").splitlines() if "hands over" in line]
    return bool(primary), "a member serves", f"{primary} serves; {handovers}"


run_scenario(run_test)
