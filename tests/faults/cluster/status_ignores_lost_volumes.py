#!/usr/bin/env python3
"""After the loss of etcd's data, `cluster status` and `health` exit with 0 while a volume hangs.

The members are restarted, as `health` advises. With --control etcd keeps its data.
"""
import shutil
import signal

from cluster_harness import IS_CONTROL, run_scenario


def check_status(cluster):
    cluster.add_volume("/east", "east")
    with cluster.connect_client() as client:
        client.open("/east/ledger", "x+").close()
    for group in cluster.groups.values():
        group.stop_members(signal.SIGTERM)
    cluster.stop_etcd()
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "etcd")
    cluster.start_cluster()
    primaries = [group.wait_for_primary() for group in cluster.groups.values()]
    opened = cluster.start_agent("program").try_source(
        "rangefs.Client(addresses).open('/east/ledger').close()", 15
    )
    results = [cluster.run_cluster_command("status")]
    results += [primary.run_admin("health") for primary in primaries]
    print(*(result.stdout for result in results))
    statuses = [result.returncode for result in results]
    return (
        opened == "None" or statuses[0] != 0,
        "the open succeeds, or `cluster status` fails",
        f"open: {opened}; statuses of `cluster status` and of each `health`: {statuses}",
    )


run_scenario(check_status, ["main", "east"])
