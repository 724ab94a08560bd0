#!/usr/bin/env python3
"""A refused add-volume leaves a directory on the group, which blocks its parent path for good.

add-volume /clients/east is refused because that directory has a file. /clients is then moved away,
and added as a volume of the same group. With --control the first command is left out.
"""


from cluster_harness import IS_CONTROL, run_scenario


def check_addition(cluster):
    client = cluster.connect_client()
    client.make_directory("/clients")
    client.make_directory("/clients/east")
    client.open("/clients/east/ledger", "x+").close()
    cluster.add_volume("/other", "east")
    if not IS_CONTROL:
        print(
            cluster.run_cluster_command(
                "add-volume", "/clients/east", "--group=east"
            ).stderr.strip()
        )
    client.rename("/clients", "/clients.old")
    result = cluster.run_cluster_command("add-volume", "/clients", "--group=east")
    return (
        result.returncode == 0,
        "volume /clients is active on group east",
        (result.stdout + result.stderr).strip(),
    )


run_scenario(check_addition, ["main", "east"])
