#!/usr/bin/env python3
"""`cluster status` reports a group that is down as healthy, from another group's answer.

With `monitor = "127.0.0.1:9249"` on every host, each member registers that address, and the command
asks its own host's server in the place of all. One host cannot have two such listeners at once, so
here member a of east has it until east is killed, and member a of main has it afterwards. With
--control member a of main keeps its own address.
"""

import json
import signal
import time

from cluster_harness import IS_CONTROL, run_scenario


def restart_with_loopback_monitor(member):
    member.stop_server(signal.SIGTERM)
    member.monitor_host = "127.0.0.1"
    member.start_server()
    member.group.move_primary(member)
    time.sleep(1)


def check_status(cluster):
    cluster.add_volume("/east", "east")
    restart_with_loopback_monitor(cluster.groups["east"].members[0])
    cluster.groups["east"].stop_members()
    if not IS_CONTROL:
        restart_with_loopback_monitor(cluster.root.members[0])
    result = cluster.run_cluster_command("status", "--json")
    row = next(row for row in json.loads(result.stdout)["groups"] if row["group"] == "east")
    return (
        result.returncode == 1,
        "exit code 1, and a problem for east, none of whose members runs",
        f"exit code {result.returncode}; primary={row['primary']!r} problems={row['problems']!r}",
    )


run_scenario(check_status, ["main", "east"])
