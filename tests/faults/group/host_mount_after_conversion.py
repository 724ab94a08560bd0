#!/usr/bin/env python3
"""After "Turn a single server into a group", the mount of `serve --mount` misses every failover.

A program on the server host holds an fcntl lock through the conversion and a switchover. No
process is killed or paused, and no packet is dropped, so its lock must stay held.
--control starts the server as a member from the beginning.
--default-lease uses lease_seconds=90 instead of 10.
"""

from group_harness import IS_CONTROL, poll_until, run_scenario
from host_mount_holder import (
    LEASE_SECONDS,
    check_lock_is_held,
    check_write,
    create_mountpoint,
    start_holder,
)


def run_test(group):
    mountpoint = create_mountpoint(group)
    group.write_config("abc")
    group.start_etcd()
    group.serve_options = [f"--lease-seconds={LEASE_SECONDS}"]
    group.start_members("bc")
    group.serve_options.append(f"--mount={mountpoint}")
    group.start_members("a", is_single_server=not IS_CONTROL)
    holder = start_holder(group, mountpoint)

    group.stop_members("a")
    group.start_members("a")
    if poll_until(group.processes["a"].poll, 2):
        return True, "a refusal or a held lock", group.read_log("a").splitlines()[-1]
    group.move_primary("a")
    check_write(holder)
    group.move_primary("b")
    return check_lock_is_held(group, holder)


run_scenario(run_test, 300)
