#!/usr/bin/env python3
"""On a mount, a lock in a healthy group waits for the whole outage of another group.

One program keeps files of group west open, with no lock, and another client appends to them. A
later program on the same mount uses only /east/ledger, and locks it. The mount's link to west fails
after the next 1,000 bytes. With --pauses there is no packet filter: the program locks in a loop,
and west is paused up to 12 times. With --control nobody appends.
"""

import signal
import sys
import time

from cluster_harness import IS_CONTROL, drop_packets, run_scenario

ROUND_COUNT = 12
STALL_TIMEOUT_SECONDS = 20
LOCK_SOURCE = """
def run_lock_loop():
    global grant_time
    while True:
        fcntl.lockf(ledger, fcntl.LOCK_EX)
        grant_time = time.monotonic()
        fcntl.lockf(ledger, fcntl.LOCK_UN)
threading.Thread(target=run_lock_loop, daemon=True).start()
"""


def check_lock_loop(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    appender, clerk = cluster.start_agent("appender"), cluster.start_agent("clerk")
    appender.run_source("client = rangefs.Client(addresses); log = client.open('/west/log', 'x+')")
    clerk.run_source(
        "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'x+')"
    )
    mount_point, _ = cluster.start_mount("mount")
    cluster.start_agent("viewer").run_source(
        f"log = os.open('{mount_point}/west/log', os.O_RDONLY)"
    )
    job = cluster.start_agent("job")
    job.run_source(f"ledger = os.open('{mount_point}/east/ledger', os.O_RDWR)")
    job.run_source(LOCK_SOURCE)
    clerk.start_source("while True: ledger.lock(0, 4096).release(); time.sleep(0.001)")
    if not IS_CONTROL:
        appender.start_source("while True: log.append(b'entry')")

    def get_stall_seconds():
        return float(job.run_source("time.monotonic() - grant_time"))

    for round_index in range(ROUND_COUNT):
        cluster.groups["west"].wait_for_primary()
        time.sleep(1.5)
        for member in cluster.groups["west"].members:
            member.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        while 3 < (stall_seconds := get_stall_seconds()) < STALL_TIMEOUT_SECONDS:
            time.sleep(0.5)
        if stall_seconds >= STALL_TIMEOUT_SECONDS:
            print(
                "a library client's lock in east:",
                cluster.start_agent("other").try_source(
                    "rangefs.Client(addresses).open('/east/ledger').lock(timeout=3) and 'granted'"
                ),
            )
        for member in cluster.groups["west"].members:
            member.process.send_signal(signal.SIGCONT)
        if stall_seconds >= STALL_TIMEOUT_SECONDS:
            time.sleep(6)
            print(f"after west has returned, the last grant is {get_stall_seconds():.1f} s old")
            break
    return (
        stall_seconds < STALL_TIMEOUT_SECONDS,
        "locks in east continue after at most about 1 s",
        f"in pause {round_index + 1}, the last grant is {stall_seconds:.1f} s old",
    )


def check_single_lock(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    client = cluster.connect_client()
    logs = [client.open(f"/west/log{index}", "x+", delegation=False) for index in range(20)]
    ledger = client.open("/east/ledger", "x+", delegation=False)
    gid = cluster.allocate_gid()
    mount_point, _ = cluster.start_mount("mount", gid=gid)
    cluster.start_agent("viewer").run_source(
        f"logs = [os.open('{mount_point}/west/log%d' % index, os.O_RDONLY) for index in range(20)]"
    )
    job = cluster.start_agent("job")
    job.run_source(f"ledger = os.open('{mount_point}/east/ledger', os.O_RDWR)")
    for log in [] if IS_CONTROL else logs:
        log.append(b"entry")
    drop_packets(f"meta skgid {gid} ip daddr {cluster.groups['west'].subnet} quota over 1000 bytes")
    actual = job.try_source(
        "fcntl.lockf(ledger, fcntl.LOCK_EX) or 'granted'", STALL_TIMEOUT_SECONDS
    )
    print("another client sees the lock:", ledger.test_lock() is not None)
    return (
        actual == "'granted'",
        f"'granted' after at most about 1 s (timeout: {STALL_TIMEOUT_SECONDS} s)",
        actual,
    )


run_scenario(
    check_lock_loop if "--pauses" in sys.argv else check_single_lock, ["main", "east", "west"]
)
