#!/usr/bin/env python3
"""The first lookup of a deleted name in a snapshot loads and sorts all names of its directory.

With --control the other names are in another directory.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rangefs
from operator_harness import IS_CONTROL, Server, run_scenario

NAME_COUNT = 100_000
SNAPSHOT_NAMES = ("monday", "tuesday", "wednesday")


def measure_lookup(client, directory):
    seconds = []
    for name in SNAPSHOT_NAMES:
        start_time = time.monotonic()
        client.get_attributes(f"{directory}/.snapshot/{name}/deleted")
        seconds.append(time.monotonic() - start_time)
    return min(seconds)


def check_lookup(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    with rangefs.Client(server.address, delegations=False) as client:
        for path in ("spool", "spool/deleted", "small", "small/deleted", "other"):
            client.make_directory(path)
        paths = [f"{'other' if IS_CONTROL else 'spool'}/{index}" for index in range(NAME_COUNT)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(client.make_directory, paths))
        for name in SNAPSHOT_NAMES:
            server.run_command("admin", "create-snapshot", name, check=True)
        for directory in ("spool", "small"):
            client.remove(f"{directory}/deleted")
        seconds, small_seconds = measure_lookup(client, "spool"), measure_lookup(client, "small")
    return (
        seconds < 20 * small_seconds,
        "the lookup takes less than 20 times as long as in a small directory",
        f"it takes {seconds:.4f} s, and there {small_seconds:.4f} s",
    )


run_scenario(check_lookup)
