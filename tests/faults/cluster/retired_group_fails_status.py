#!/usr/bin/env python3
"""A stopped group without a volume makes `cluster status` and `admin --cluster` fail for ever.

The group's only volume was reassigned. The stop of a group with a volume must still fail both.
"""

from cluster_harness import run_program, run_scenario, wait_until
from common import poll_until

MAP_KEY = "/rangefs/namespaces/main"


def check_status(cluster):
    def list_successes():
        results = (
            cluster.run_cluster_command("status"),
            run_program("admin", "--cluster", cluster.groups["main"].config_path, "locks"),
        )
        return [result.returncode == 0 for result in results]

    def has_healthy_groups():
        result = cluster.run_cluster_command("status")
        return result.returncode == 0 and "east" in result.stdout

    cluster.add_volume("/ledgers", "east")
    cluster.run_etcdctl("del", MAP_KEY)
    wait_until(lambda: b"/ledgers" in cluster.run_etcdctl("get", MAP_KEY))
    cluster.add_volume("/ledgers", "west", "--reassign")
    wait_until(has_healthy_groups)
    expected = {"east": [True, True], "west": [False, False]}
    actual = {}
    for name in expected:
        cluster.groups[name].stop_members()
        # On a busy host, a running group can have a transient problem.
        is_reached = poll_until(lambda: list_successes() == expected[name], 20)
        actual[name] = expected[name] if is_reached else list_successes()
        print(cluster.run_cluster_command("status").stdout)
    return actual == expected, expected, actual


run_scenario(check_status, ["main", "east", "west"])
