#!/usr/bin/env python3
"""A reloaded rule is lost with etcd's data and its member, so the older rule applies.

With --control both are lost 4 s after the reload. With --etcd-outage etcd is lost before it.
"""

import shutil
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario


def check_rules(cluster):
    publisher = cluster.root.wait_for_primary()
    for is_read_only, delay_seconds in (("false", 3), ("true", 4 if IS_CONTROL else 0)):
        publisher.settings_path.write_text(
            f'[[client]]\nnetwork = "127.0.0.0/8"\nread_only = {is_read_only}\n'
        )
        if "--etcd-outage" in sys.argv and delay_seconds == 0:
            cluster.stop_etcd()
        publisher.run_admin("reload").check_returncode()
        time.sleep(delay_seconds)
    publisher.stop_server()
    cluster.stop_etcd()
    for group in cluster.groups.values():
        group.stop_members()
    shutil.rmtree(cluster.directory / "etcd")
    shutil.rmtree(publisher.data_directory)
    publisher.settings_path.write_text("")
    cluster.start_cluster()
    cluster.add_volume("/east", "east")
    time.sleep(3)
    actual = cluster.start_agent("program").try_source(
        "rangefs.Client(addresses).open('/east/ledger', 'c+').write(0, b'record') or 'written'"
    )
    return "Read-only" in actual, "EROFS", actual


run_scenario(check_rules, ["main", "east"])
