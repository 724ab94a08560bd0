#!/usr/bin/env python3
"""A volume is unreachable if its members' names have both an IPv4 and an IPv6 address.

The members listen on IPv4, as the manual's example does. With --control the names have only IPv4
addresses. Names come only from a private hosts file in this mount namespace.
"""

import os
import signal
import subprocess

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 12


def check_dual_stack_names(cluster):
    east = cluster.groups["east"]
    lines = ["127.0.0.1 localhost"]
    config = east.config_path.read_text()
    for member in east.members:
        lines.append(f"{member.host} east-{member.name}")
        config = config.replace(f'"{member.host}"', f'"east-{member.name}"')
        address = f"2001:db8::{member.name}"
        subprocess.run(["ip", "address", "add", address, "dev", "lo", "nodad"], check=True)
        if not IS_CONTROL:
            lines.append(f"{address} east-{member.name}")
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("\n".join(lines) + "\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True, timeout=10)
    os.environ["RESOLV_MULTI"] = "on"
    east.stop_members(signal.SIGTERM)
    east.config_path.write_text(config)
    east.start_members()
    east.wait_for_primary()
    print(cluster.add_volume("/east", "east"))
    print(cluster.run_cluster_command("status").stdout)

    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses)")
    actual = program.try_source("client.open('/east/ledger', 'x+').get_size()", TIMEOUT_SECONDS)
    return actual == "0", f"size 0 within {TIMEOUT_SECONDS} s", actual


run_scenario(check_dual_stack_names, ["main", "east"])
