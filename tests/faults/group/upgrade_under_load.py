#!/usr/bin/env python3
"""A group upgrades from 0.5.0 member by member, and its 0.5.0 clients lose no lock and no update.

Two library clients and two programs on the mount of `serve --mount` increment one counter under a
lock. Another program holds a lock throughout. --pair uses two members, --primary-last reverses the
order, --kill uses SIGKILL, and --slow-standby delays c's syncs. With --failovers, the primary is
also killed and restarted after each step.
--control restarts the members with 0.5.0.
"""

import os
import sys

from group_harness import (
    IS_CONTROL,
    PREVIOUS_BUILD,
    PREVIOUS_PROGRAM,
    PROGRAM,
    get_address,
    poll_until,
    run_scenario,
    wait_until,
)
from host_mount_holder import LEASE_SECONDS, check_lock_is_held, create_mountpoint, start_holder

WORKER_PROGRAM = """
import fcntl, os, rangefs, sys, time
stop_path, *targets = sys.argv[1:]
if is_mount := targets[0].startswith("/"):
    descriptor = os.open(targets[0], os.O_RDWR)
else:
    counter = rangefs.Client(targets, connect_timeout=30).open("counter")
while not os.path.exists(stop_path):
    if is_mount:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 12, 0)
        value = int(os.pread(descriptor, 12, 0)) + 1
        os.pwrite(descriptor, b"%12d" % value, 0)
        os.fsync(descriptor)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 12, 0)
    else:
        lock, data = counter.lock_and_read(0, 12)
        value = int(data) + 1
        counter.write(0, b"%12d" % value)
        lock.release()
    print(value, flush=True)
    time.sleep(0.002)
"""


def run_test(group):
    # An unplanned failover from the last member of 0.5.0 would exclude that member.
    if "--failovers" not in sys.argv:
        group.use_default_timing()
    names = "ab" if "--pair" in sys.argv else "abc"
    mountpoint = create_mountpoint(group)
    stop_path = group.directory / "stop"
    workers = [f"worker-{index}" for index in range(4)]
    programs = {}

    def start_member(name, program):
        programs[name] = program
        group.serve_options = [f"--lease-seconds={LEASE_SECONDS}"]
        if name == "a":
            group.serve_options.append(f"--mount={mountpoint}")
        group.start_members(name, program)

    def wait_for_increments():
        """Returns whether each worker completes ten further increments."""
        counts = {worker: group.read_log(worker).count("\n") + 10 for worker in workers}
        return poll_until(
            lambda: all(group.read_log(worker).count("\n") >= counts[worker] for worker in workers),
            60,
        )

    group.enable_disk_faults()
    group.write_config(names)
    group.start_etcd()
    for name in names:
        start_member(name, PREVIOUS_PROGRAM)
    group.move_primary("a")
    holder = start_holder(group, mountpoint)
    (mountpoint / "counter").write_bytes(b"%12d" % 0)
    for index, worker in enumerate(workers):
        targets = [mountpoint / "counter"] if index % 2 else map(get_address, names)
        group.start_process(
            worker,
            [sys.executable, "-c", WORKER_PROGRAM, stop_path, *targets],
            env=dict(os.environ, PYTHONPATH=PREVIOUS_BUILD + "/python"),
        )
    if "--slow-standby" in sys.argv:
        group.set_disk_fault("c", "60 log")
    wait_for_increments()
    for name in reversed(names) if "--primary-last" in sys.argv else names:
        (group.kill_processes if "--kill" in sys.argv else group.stop_members)(name)
        start_member(name, PREVIOUS_PROGRAM if IS_CONTROL else PROGRAM)
        if name == "c":
            group.set_disk_fault("c", None)
        wait_until(lambda: group.find_primary(name), f"a primary with {name} in sync")
        if not wait_for_increments():
            outputs = [group.read_log(worker)[-200:] for worker in workers]
            return False, f"each worker continues after the restart of {name}", outputs
        if "--failovers" in sys.argv:
            primary = group.wait_for_primary()
            group.kill_processes(primary)
            # The last member of 0.5.0 cannot rejoin once two upgraded ones have served without it.
            if len(names) > 2 and not IS_CONTROL and list(programs.values()).count(PROGRAM) == 2:
                programs[primary] = PROGRAM
            start_member(primary, programs[primary])
            group.wait_for_primary()
            if not wait_for_increments():
                outputs = [group.read_log(worker)[-200:] for worker in workers]
                return False, f"each worker continues after the failover from {primary}", outputs
    if not IS_CONTROL:
        wait_until(
            lambda: group.get_status(group.wait_for_primary()).get("commit") == "all",
            "the default commit rule of this version",
        )
    stop_path.touch()
    for worker in workers:
        if group.processes[worker].wait(60) != 0:
            return False, f"no call of {worker} fails", group.read_log(worker)[-500:]
    values = sorted(int(line) for worker in workers for line in group.read_log(worker).split())
    final_value = int((mountpoint / "counter").read_bytes())
    if values != list(range(1, final_value + 1)):
        return False, f"{len(values)} distinct increments", f"final_value={final_value}"
    print(f"final_value={final_value}")
    return check_lock_is_held(group, holder)


run_scenario(run_test, 300)
