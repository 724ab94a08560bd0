#!/usr/bin/env python3
"""The directory above a volume can be renamed on the volume's own group.

Group east's own /clients, above the volume /clients/east, belongs to an ordinary user. That
user, connected to east, later renames /clients. With --control the user connects to the root group,
where the user owns /clients too.
"""

import os

from cluster_harness import IS_CONTROL, run_scenario


def check_rename(cluster):
    user = cluster.start_agent("user")
    user.run_source("os.setgid(1234); os.setuid(1234)")
    addresses = {name: group.get_addresses().split(",") for name, group in cluster.groups.items()}
    for name in addresses:
        user.run_source(f"{name} = rangefs.Client({addresses[name]})")
    user.run_source("main.make_directory('/clients')")
    cluster.add_volume("/clients/east", "east", "--uid=65534", "--mode=700")
    # Only root can give a user a directory there.
    cluster.spawn_mount(",".join(addresses["east"]), "east-mount", [])
    os.chown(cluster.get_path("east-mount", "clients"), 1234, 1234)
    holder = cluster.connect_client()
    ledger = holder.open("/clients/east/ledger", "x+")
    with ledger.lock():
        ledger.write(0, b"record")
        print(
            user.try_source(
                f"{'main' if IS_CONTROL else 'east'}.rename('/clients', '/old') or 'renamed'"
            )
        )
        program = cluster.start_agent("program")
        program.run_source("client = rangefs.Client(addresses)")
        actual = program.try_source("client.open('/clients/east/ledger', 'r').read(0, 6)")
        print("cluster status: exit code", cluster.run_cluster_command("status").returncode)
    return actual == "b'record'", "b'record'", actual


run_scenario(check_rename, ["main", "east"], ["--no-root-squash"])
