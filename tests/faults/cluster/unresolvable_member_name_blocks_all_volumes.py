#!/usr/bin/env python3
"""One lost machine whose name no longer resolves makes all other groups' volumes unreachable.

The root group's file names its members by host name. Member c is lost and its name is removed.
Members a and b are then restarted one at a time. With --control the name of c still resolves.
Names come only from a private hosts file in this mount namespace.
"""

import signal
import subprocess

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 30


def check_lost_name(cluster):
    root = cluster.root
    hosts_path = cluster.directory / "hosts"
    lines = ["127.0.0.1 localhost\n"] + [
        f"{member.host} files-{member.name}\n" for member in root.members
    ]
    hosts_path.write_text("".join(lines))
    switch_path = cluster.directory / "nsswitch.conf"
    switch_path.write_text("passwd: files\ngroup: files\nhosts: files\n")
    for source, target in ((switch_path, "/etc/nsswitch.conf"), (hosts_path, "/etc/hosts")):
        subprocess.run(["mount", "--bind", source, target], check=True, timeout=10)
    root.stop_members(signal.SIGTERM)
    config = root.config_path.read_text()
    for member in root.members:
        config = config.replace(f'"{member.host}"', f'"files-{member.name}"')
    root.config_path.write_text(config)
    root.start_members()
    root.wait_for_primary()
    cluster.add_volume("/east", "east")
    with cluster.connect_client() as client, client.open("/east/ledger", "x+") as ledger:
        ledger.write(0, b"record")

    root.members[2].stop_server()
    if not IS_CONTROL:
        hosts_path.write_text("".join(lines[:-1]))
    for member in root.members[:2]:
        root.wait_for_primary(2)
        member.stop_server(signal.SIGTERM)
        member.start_server()
    root.wait_for_primary(2)

    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses)")
    print(
        "a write in the root group:",
        program.try_source("client.open('/notes', 'c+').write(0, b'x') or 'done'"),
    )
    actual = program.try_source("client.open('/east/ledger', 'r').read(0, 6)", TIMEOUT_SECONDS)
    print(
        [
            line
            for line in (cluster.directory / "main-a.log").read_text().splitlines()
            if "volume map" in line
        ][-1:]
    )
    return actual == "b'record'", f"b'record' within {TIMEOUT_SECONDS} s", actual


run_scenario(check_lost_name, ["main", "east"])
