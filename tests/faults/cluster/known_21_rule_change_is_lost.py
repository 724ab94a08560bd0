#!/usr/bin/env python3
"""A rule that was reported as reloaded is lost with etcd's data and its member.

With --control both are lost 4 s after the reload. With --etcd-outage etcd is down during the
reload. With --sighup it is too, and `health` stands for the result of the reload.
"""

import shutil
import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario, wait_until


def write_rule(member, is_read_only):
    member.settings_path.write_text(
        f'[[client]]\nnetwork = "127.0.0.0/8"\nread_only = {is_read_only}\n'
    )


def reload_rules(publisher):
    """Returns whether the rules are reported as copied."""
    if "--sighup" not in sys.argv:
        status = publisher.run_admin("reload").returncode
        if status not in (0, 1):
            raise RuntimeError(f"admin reload exited with status={status}")
        return status == 0
    audit_log = publisher.data_directory / "audit.log"
    reload_count = audit_log.read_text().count('"reload"')
    publisher.process.send_signal(signal.SIGHUP)
    wait_until(lambda: audit_log.read_text().count('"reload"') > reload_count)
    return "saved this member's client rules" not in publisher.run_admin("health").stdout


def check_rules(cluster):
    publisher = cluster.root.wait_for_primary()
    write_rule(publisher, "false")
    publisher.run_admin("reload").check_returncode()
    time.sleep(3)
    write_rule(publisher, "true")
    if {"--etcd-outage", "--sighup"} & set(sys.argv) and not IS_CONTROL:
        cluster.stop_etcd()
        if not reload_rules(publisher):
            cluster.start_etcd()
            wait_until(lambda: reload_rules(publisher))
    else:
        publisher.run_admin("reload").check_returncode()
    time.sleep(4 if IS_CONTROL else 0)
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
