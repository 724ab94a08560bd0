#!/usr/bin/env python3
"""Under overlapping random faults, no acknowledged write or lock is lost, and no read is stale.

Clients increment a counter under a lock, write and read single-writer registers, and try a lock
that another client holds throughout. Each round injects up to three faults, of which at most one
replaces a disk. --pair uses two members, --upgrade starts with 0.5.0 and upgrades one member every
third round, --seed=N and --rounds=N select the schedule. --control injects no fault.
"""

import bisect
import random
import signal
import sys
import time

from group_harness import (
    IS_CONTROL,
    PREVIOUS_PROGRAM,
    PROGRAM,
    get_address,
    poll_until,
    run_scenario,
)

WORKER_PROGRAM = """
import contextlib, os, rangefs, sys, time
stop_path, role, index, *addresses = sys.argv[1:]
client = rangefs.Client(addresses, connect_timeout=60)
paths = {"counter": "counter", "holder": "held", "prober": "held"}
file = client.open(paths.get(role, "registers"))
offset, value = int(index) * 4096, 0
if role == "holder":
    held_lock = file.lock(0, 12)
while not os.path.exists(stop_path):
    start = time.monotonic()
    if role == "counter":
        lock, data = file.lock_and_read(0, 12)
        start, value = time.monotonic(), int(data) + 1
        if value % 2:
            file.write(0, b"%12d" % value)
            print(start, time.monotonic(), value, flush=True)
            lock.release()
        else:
            print(start, start, value, flush=True)
            lock.write_and_release(b"%12d" % value)
        time.sleep(0.002)
        continue
    if role in ("writer", "holder"):
        value += 1
        file.write(offset, b"%12d" % value)
    elif role == "reader":
        value = int(file.read(offset, 12))
    else:
        with contextlib.suppress(rangefs.LockConflictError, rangefs.GracePeriodError):
            file.lock(0, 12, timeout=0).release()
            value = int(not os.path.exists(stop_path))
    print(start, time.monotonic(), value, flush=True)
    time.sleep(0.002 if role in ("writer", "reader") else 0.02)
"""
WORKERS = [("holder", 0), ("prober", 0)] + [
    (role, index) for role in ("counter", "writer", "reader") for index in range(2)
]


def get_option(name, default):
    prefix = f"--{name}="
    return next((int(word[len(prefix) :]) for word in sys.argv if word.startswith(prefix)), default)


def read_calls(group, role, index):
    """Returns (start, end, value) of each completed call."""
    lines = group.read_log(f"{role}-{index}").split("\n")[:-1]
    return [tuple(map(float, line.split())) for line in lines if line[:1].isdigit()]


def find_violation(group):
    increments = sorted(read_calls(group, "counter", 0) + read_calls(group, "counter", 1))
    for previous, call in zip(increments, increments[1:]):
        if call[0] < previous[1] or call[2] != previous[2] + 1:
            return f"overlap or lost update: {previous}, {call}"
    for index in range(2):
        end_times = [call[1] for call in read_calls(group, "writer", index)]
        # An unlocked read may return a pending write that a failover then undoes.
        for start, end, value in read_calls(group, "reader", index):
            if value < (acknowledged_value := bisect.bisect_left(end_times, start)):
                return f"stale read: {index=} {start=} {end=} {value=} {acknowledged_value=}"
    if any(call[2] for call in read_calls(group, "prober", 0)):
        return "the held lock was granted to another client"
    return None


def inject_faults(group, generator, programs, images):
    names = group.members
    primary = group.wait_for_primary()
    paused, replaced = set(), None
    for _ in range(generator.randint(1, 3)):
        running = [name for name in group.list_running_members() if name not in paused]
        if not running:
            break
        name = primary if primary in running and generator.random() < 0.5 else None
        name = name or generator.choice(running)
        others = [other for other in names if other != name]
        fault = generator.choice(
            "kill kill_all terminate pause isolate cut_link cut_etcd slow_disk switchover "
            "empty_disk old_disk restart".split()
        )
        print(f"{time.monotonic():.3f} {fault} {name}, first primary {primary}")
        if fault in ("kill", "restart", "empty_disk", "old_disk"):
            group.processes[name].kill()
            group.processes.pop(name).wait(60)
            if fault.endswith("disk") and not replaced:
                replaced = name
                if fault == "old_disk" and images.get(name) == programs[name]:
                    group.copy_data(f"image-{name}", name)
                else:
                    group.delete_data(name)
            if fault != "kill":
                group.start_members(name, programs[name])
        elif fault == "kill_all":
            group.kill_processes(group.list_running_members())
            paused.clear()
            if generator.random() < 0.5 and not replaced and images.get(name) == programs[name]:
                replaced = name
                group.copy_data(f"image-{name}", name)
            for other in generator.sample(names, len(names) - 1):
                group.start_members(other, programs[other])
        elif fault == "terminate":
            group.send_signal(name, signal.SIGTERM)
        elif fault == "pause":
            group.send_signal(name, signal.SIGSTOP)
            paused.add(name)
        elif fault == "isolate":
            group.partition_network([name], others)
        elif fault == "cut_link":
            group.drop_packets(*generator.sample([[name], [generator.choice(others)]], 2))
        elif fault == "cut_etcd":
            group.partition_network(generator.choice([[name], names]), ["etcd"])
        elif fault == "slow_disk":
            group.set_disk_fault(name, f"{generator.choice([30, 300])} log")
        else:
            group.run_command(name, "admin", "switchover", timeout=generator.choice([0.05, 1]))
        time.sleep(generator.choice([0, 0.01, 0.05, 0.2, 0.4, 0.6, 1.2]))
    group.restore_network()
    group.send_signal(paused, signal.SIGCONT)
    for name in names:
        group.set_disk_fault(name, None)


def run_test(group):
    # An unplanned failover from the last member of 0.5.0 would exclude that member.
    if "--upgrade" not in sys.argv:
        group.use_default_timing()
    names = "ab" if "--pair" in sys.argv else "abc"
    generator = random.Random(get_option("seed", 1))
    programs = dict.fromkeys(names, PREVIOUS_PROGRAM if "--upgrade" in sys.argv else PROGRAM)
    images = {}
    stop_path = group.directory / "stop"

    def is_recovered():
        for name in names:
            if name not in group.processes or group.processes[name].poll() is not None:
                status = group.processes.pop(name).returncode if name in group.processes else 0
                if status not in (0, -signal.SIGTERM):
                    exit_statuses.append((name, status))
                group.start_members(name, programs[name])
        return group.find_primary(names)

    def count_calls():
        return [group.read_log(f"{role}-{index}").count("\n") for role, index in WORKERS]

    exit_statuses = []
    group.enable_disk_faults()
    group.write_config(names)
    group.start_etcd()
    group.start_members(names, programs["a"])
    group.wait_for_primary()
    client = group.connect_client()
    for path in "counter", "registers", "held":
        with client.open(path, "c+") as file:
            file.write(0, (b"%12d" % 0).ljust(4096) * 2)
    client.close()
    for role, index in WORKERS:
        command = [sys.executable, "-c", WORKER_PROGRAM, stop_path, role, str(index)]
        group.start_process(f"{role}-{index}", [*command, *map(get_address, names)])
        poll_until(lambda: group.read_log(f"{role}-{index}"), 20)

    for round_index in range(get_option("rounds", 15)):
        earlier_names = [name for name in names if programs[name] != PROGRAM]
        # The last member of 0.5.0 cannot rejoin once two upgraded ones have served without it.
        is_last = len(names) > 2 and len(earlier_names) == 1
        if earlier_names and (round_index % 3 == 2 or is_last):
            name = generator.choice(earlier_names)
            print(f"{time.monotonic():.3f} upgrade {name}")
            generator.choice([group.stop_members, group.kill_processes])(name)
            programs[name] = PROGRAM
        elif not IS_CONTROL:
            name = generator.choice(names)
            if generator.random() < 0.4:
                group.send_signal(name, signal.SIGSTOP)
                time.sleep(0.01)
                group.copy_data(name, f"image-{name}")
                group.send_signal(name, signal.SIGCONT)
                images[name] = programs[name]
            inject_faults(group, generator, programs, images)
        counts = count_calls()
        has_progressed = poll_until(
            lambda: is_recovered()
            and all(new > old + 3 for new, old in zip(count_calls(), counts))
            and (time.sleep(0.3) or is_recovered()),
            30,
        )
        if not has_progressed or exit_statuses:
            group.print_logs(25)
            states = [group.describe_member(name) for name in names]
            return False, "recovery within 30 s", (exit_statuses, find_violation(group), states)

    stop_path.touch()
    for role, index in WORKERS:
        if group.processes[f"{role}-{index}"].wait(60) != 0:
            return False, "no call fails", group.read_log(f"{role}-{index}")[-500:]
    client = group.connect_client()
    expected = [
        sum(len(read_calls(group, "counter", index)) for index in range(2)),
        *(len(read_calls(group, "writer", index)) for index in range(2)),
    ]
    actual = [
        int(client.open(path).read(offset, 12))
        for path, offset in (("counter", 0), ("registers", 0), ("registers", 4096))
    ]
    violation = find_violation(group)
    print(f"call_count={sum(count_calls())}")
    return not violation and actual == expected, expected, violation or actual


run_scenario(run_test, 600)
