#!/usr/bin/env python3
"""`admin --cluster locks` answers from a replaced primary and reports no holder.

Member a of group east loses its connections to the other members and to etcd, so b or c takes over.
A program then locks a file. With --control member a is killed instead.
"""

import json
import time

from cluster_harness import IS_CONTROL, drop_packets, run_program, run_scenario


def check_lock_listing(cluster):
    cluster.add_volume("/east", "east")
    east = cluster.groups["east"]
    old_primary = east.members[0]
    east.move_primary(old_primary)
    with cluster.connect_client() as client:
        client.open("/east/ledger", "x+").close()
    if IS_CONTROL:
        old_primary.stop_server()
    else:
        drop_packets(
            f"meta skgid {old_primary.process_gid} tcp dport {{ 2050, 2379 }}",
            f"meta skgid {old_primary.process_gid} tcp sport 2050",
        )
    time.sleep(3)
    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses, delegations=False)")
    program.run_source(
        "ledger = client.open('/east/ledger'); lock = ledger.lock(); ledger.write(0, b'x')"
    )
    time.sleep(25)

    result = cluster.run_cluster_command("status", "--json")
    assert result.stdout, result
    status = json.loads(result.stdout)
    primary_name = next(row["primary"] for row in status["groups"] if row["group"] == "east")
    listing = run_program(
        "admin", "--cluster", cluster.root.config_path, "--json", "locks", "/east/ledger"
    )
    holder_count = sum(
        len(entry.get("holders", [])) for entry in json.loads(listing.stdout or "[]")
    )
    return (
        primary_name != old_primary.name and (holder_count == 1 or listing.returncode != 0),
        "primary of east: b or c; 1 holder, or a failure of the command",
        f"primary of east: {primary_name}; {holder_count} holders, exit code {listing.returncode}",
    )


run_scenario(check_lock_listing, ["main", "east"])
