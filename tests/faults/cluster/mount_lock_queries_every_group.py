#!/usr/bin/env python3
"""Each contended lock on a mount sends a request to every other group with an open shared file."""

import json
import time

from cluster_harness import IS_CONTROL, run_scenario

LOCK_COUNT = 500
MAX_REQUESTS_PER_LOCK = 0.05
# The mount renews its change leases at this rate, however many locks it takes. The limit above
# includes the renewals of the first INCLUDED_SECONDS.
RENEWALS_PER_SECOND = 0.8
INCLUDED_SECONDS = 15
OTHER_GROUP_NAMES = ["east", "west"]


def get_request_count(members):
    return sum(
        json.loads(member.run_admin("--json", "status").stdout)["totals"]["compounds"]
        for member in members
    )


def check_request_count(cluster):
    for name in OTHER_GROUP_NAMES:
        cluster.add_volume(f"/{name}", name)
    other_paths = [f"/{name}/ledger" for name in OTHER_GROUP_NAMES]
    client = cluster.connect_client(delegations=False)
    files = [client.open(path, "x+", permissions=0o666) for path in ["/ledger", *other_paths]]
    for file in files:
        file.lock(0, 65536).write_and_release(bytes(65536))
    mount_point, _ = cluster.start_mount("mount")
    job, viewer = cluster.start_agent("job"), cluster.start_agent("viewer")
    job.run_source(f"ledger = os.open('{mount_point}/ledger', os.O_RDWR)")
    # With --control no process on the mount opens a file of another group.
    for path in [] if IS_CONTROL else other_paths:
        viewer.run_source(f"os.open('{mount_point}{path}', os.O_RDWR)")

    primaries = [cluster.groups[name].wait_for_primary() for name in OTHER_GROUP_NAMES]
    start_time = time.monotonic()
    initial_count = get_request_count(primaries)
    for _ in range(LOCK_COUNT):
        files[0].lock(
            0, 4096
        ).release()  # The contention makes the server grant the mount's next lock.
        job.run_source(
            "fcntl.lockf(ledger, fcntl.LOCK_EX, 4096); fcntl.lockf(ledger, fcntl.LOCK_UN, 4096)"
        )
    request_count = get_request_count(primaries) - initial_count
    further_seconds = max(time.monotonic() - start_time - INCLUDED_SECONDS, 0)
    requests_per_lock = (request_count - RENEWALS_PER_SECOND * further_seconds) / LOCK_COUNT
    if primaries != [cluster.groups[name].find_primary() for name in OTHER_GROUP_NAMES]:
        raise RuntimeError("a primary changed during the measurement")
    return (
        requests_per_lock <= MAX_REQUESTS_PER_LOCK,
        f"at most {MAX_REQUESTS_PER_LOCK} requests to other groups per lock",
        f"{requests_per_lock:.3f} requests to other groups per lock",
    )


run_scenario(check_request_count, ["main", *OTHER_GROUP_NAMES])
