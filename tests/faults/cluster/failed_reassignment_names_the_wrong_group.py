#!/usr/bin/env python3
"""After a failed `--reassign`, add-volume says that the files are on a group that has none.

etcd loses the map, and the reassignment of /ledgers from east to west fails, because east cannot
reach etcd. The operator then adds the volume to east again, and follows the advice of the refusal
to keep the files. With --control no reassignment is attempted.
"""

import re

from cluster_harness import IS_CONTROL, drop_packets, restore_packets, run_scenario, wait_until
from common import HarnessError

MAP_KEY = "/rangefs/namespaces/main"


def check_files(cluster):
    cluster.add_volume("/ledgers", "east")
    with cluster.connect_client() as client:
        client.open("/ledgers/old", "x+").close()
    cluster.run_etcdctl("del", MAP_KEY)
    expected_texts = b"/ledgers", b'"east":', b'"west":'
    wait_until(lambda: all(text in cluster.run_etcdctl("get", MAP_KEY) for text in expected_texts))
    if not IS_CONTROL:
        members = cluster.groups["east"].members
        drop_packets(*(f"meta skgid {member.process_gid} tcp dport 2379" for member in members))
        result = cluster.run_cluster_command("add-volume", "/ledgers", "--group=west", "--reassign")
        if "was not added" not in result.stderr:
            raise HarnessError(f"the reassignment did not time out: {result}")
        restore_packets()

    result = cluster.run_cluster_command("add-volume", "/ledgers", "--group=east")
    if match := re.search(r"pass --group (\w+), or --reassign to abandon", result.stderr):
        cluster.add_volume("/ledgers", match[1])
    elif result.returncode != 0:
        cluster.add_volume("/ledgers", "east", "--reassign")
    names = cluster.connect_client().list_directory("/ledgers")
    return names == ["old"], ["old"], f"{names} after: {result.stderr.strip()}"


run_scenario(check_files, ["main", "east", "west"])
