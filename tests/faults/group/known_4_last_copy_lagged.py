#!/usr/bin/env python3
"""The last surviving copy is listed as in sync, but lacks acknowledged writes.

c's syncs take 60 ms. a and b are lost just after their log stream to c has stalled. If c has left
the in-sync set, the last copy is b. --never-slow and --control set lag_tolerance_milliseconds so
that c never counts as slow.
"""

import itertools
import json
import sys
import threading
import time

from common.programs import check_member_export
from group_harness import IS_CONTROL, run_scenario, wait_until


def run_test(group):
    if IS_CONTROL or "--never-slow" in sys.argv:
        group.group_settings.append("lag_tolerance_milliseconds = 60000")
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    acknowledged_counts = [0]

    def write_counts():
        for count in itertools.count(1):
            ledger.write(0, b"%12d" % count)
            acknowledged_counts.append(count)

    def is_ready():
        return len(acknowledged_counts) > 10

    group.set_disk_fault("c", "60 log")
    threading.Thread(target=write_counts, daemon=True).start()
    time.sleep(1)
    wait_until(is_ready, "ten acknowledged writes")
    group.drop_packets("a", "c")
    time.sleep(0.08)
    group.kill_processes("abc")
    group.restore_network()
    group.partition_network(["client"], "abc")
    state = json.loads(
        group.run_etcdctl("get", "--print-value-only", "/rangefs/groups/main").stdout
    )
    survivor = max(replica["name"] for replica in state["in_sync"])

    group.set_disk_fault("c", None)
    group.delete_data("abc".replace(survivor, ""))
    group.delete_etcd_key()
    group.start_members("abc")
    group.wait_for_primary()
    group.stop_members("abc")
    check_member_export(group.run_command(survivor, "export", group.directory / "exported"))
    count = int((group.directory / "exported/ledger").read_bytes())
    expected = f"{survivor}, which was listed as in sync, has write {acknowledged_counts[-1]}"
    return count >= acknowledged_counts[-1], expected, f"its last write is {count}"


run_scenario(run_test)
