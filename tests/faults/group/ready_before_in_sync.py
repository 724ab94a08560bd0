#!/usr/bin/env python3
"""A member must report readiness to systemd only once it is in sync, or its group stays down.

An emptied member starts while it cannot reach the others. With --control it can.
"""

import select
import socket
import time

from group_harness import IS_CONTROL, run_scenario, wait_until

UNAVAILABILITY_TIMEOUT_SECONDS = 10


def run_test(group):
    group.start_group("abc")
    group.stop_members("c")
    group.delete_data("c")
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(f"{group.directory}/notify")
    wrapper = ["env", f"NOTIFY_SOCKET={group.directory}/notify"]
    if not IS_CONTROL:
        group.partition_network("c", "ab")
    start_time = time.monotonic()
    group.start_members("c", wrapper=wrapper)
    wait_until(lambda: group.get_status("c"), "the start of c")
    if not IS_CONTROL and select.select([manager], [], [], 1)[0]:
        if time.monotonic() - start_time < UNAVAILABILITY_TIMEOUT_SECONDS:
            return False, "no message", manager.recv(100)
    group.restore_network()
    messages = [manager.recv(100)]

    # The rest of a stopped deployment may be started only after its first member is ready.
    group.kill_processes([*"abc", "etcd"])
    group.start_members("a", wrapper=wrapper)
    messages.append(manager.recv(100))
    return messages == [b"READY=1"] * 2, "two READY=1 messages", messages


run_scenario(run_test)
