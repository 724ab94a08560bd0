#!/usr/bin/env python3
"""After `revoke --pid`, every unlock on the mount waits for another group's outage.

On one mount, a logger waits in a write to group west, which is down. An administrator revokes a
second process in group east. A third process, which uses only east, then locks and unlocks a file.
With --control nobody is revoked.
"""

import json
import time

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 20


def check_unlock(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    mount_point, _ = cluster.start_mount("mount")
    logger, revoked, job = (cluster.start_agent(name) for name in ("logger", "revoked", "job"))
    for agent, path in ((logger, "west/log"), (revoked, "east/first"), (job, "east/second")):
        agent.run_source(f"descriptor = os.open('{mount_point}/{path}', os.O_RDWR | os.O_CREAT)")
    revoked.run_source("fcntl.lockf(descriptor, fcntl.LOCK_EX)")
    cluster.groups["west"].stop_members()
    logger.start_source("os.write(descriptor, b'entry')")
    time.sleep(1)
    if not IS_CONTROL:
        primary = cluster.groups["east"].wait_for_primary()
        (row,) = json.loads(primary.run_admin("--json", "clients").stdout)["clients"]
        result = primary.run_admin("revoke", row["client_id"], "--pid", revoked.process.pid)
        print(f"revoke: exit code {result.returncode}")
    job.run_source("fcntl.lockf(descriptor, fcntl.LOCK_EX)")
    actual = job.try_source("fcntl.lockf(descriptor, fcntl.LOCK_UN) or 'unlocked'", TIMEOUT_SECONDS)
    return actual == "'unlocked'", f"'unlocked' within {TIMEOUT_SECONDS} s", actual


run_scenario(check_unlock, ["main", "east", "west"])
