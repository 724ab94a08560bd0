#!/usr/bin/env python3
"""A user whom the mode of /private denies reads its volume at that group's address.

With --control the user connects to the root group.
"""


from cluster_harness import IS_CONTROL, run_scenario


def check_access(cluster):
    with cluster.connect_client() as client:
        client.make_directory("/private", 0o700)
        cluster.add_volume("/private/east", "east")
        client.open("/private/east/ledger", "x+").write(0, b"record")
    addresses = cluster.groups["main" if IS_CONTROL else "east"].get_addresses().split(",")
    program = cluster.start_agent("program")
    program.run_source("os.setgid(1234); os.setuid(1234)")
    actual = program.try_source(
        f"rangefs.Client({addresses}).open('/private/east/ledger', 'r').read(0, 6)"
    )
    return actual.startswith("error "), "PermissionError", actual


run_scenario(check_access, ["main", "east"])
