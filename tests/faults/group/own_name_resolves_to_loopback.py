#!/usr/bin/env python3
"""A group has no primary if each member resolves its own name to 127.0.1.1, as Debian hosts do.

Nor may a referral name that address. Each member has a private /etc/hosts. With --control, its own
name has the address that the others use.
"""

import json
import subprocess

from group_harness import (
    IS_CONTROL,
    get_address,
    get_index,
    poll_until,
    run_scenario,
    wait_until,
)


def read_published_addresses(group):
    """The list is empty until a member has resolved the names."""
    value = group.run_etcdctl("get", "--print-value-only", "/rangefs/namespaces/main").stdout
    return json.loads(value)["groups"]["main"]["nfs_addresses"] if value else []


def run_test(group):
    group.write_config("abc")
    group.start_etcd()
    config_path = group.directory / "group.toml"
    addresses = {name: f"192.0.2.{get_index(name)}" for name in "abc"}
    for name, address in addresses.items():
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True, timeout=20)
        # The members share a network namespace, so each needs its own port.
        endpoint = f"host-{name}:{2050 + get_index(name)}"
        config = config_path.read_text().replace(f"'{get_address(name)}'", f"'{endpoint}'")
        config_path.write_text(config)
    for name in addresses:
        hosts = addresses if IS_CONTROL else {**addresses, name: "127.0.1.1"}
        hosts_path = group.directory / f"hosts-{name}"
        hosts_path.write_text("".join(f"{value} host-{key}\n" for key, value in hosts.items()))
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        group.start_members(name, wrapper=["unshare", "--mount", "sh", "-c", script, hosts_path])
    expected = "a primary, and three addresses for referrals, none on loopback"
    if not poll_until(lambda: group.find_primary("abc"), 40):
        return False, expected, group.describe_member("a")
    published = wait_until(lambda: read_published_addresses(group), "addresses in the map")
    return len(published) == 3 and "127.0.1.1:2049" not in published, expected, str(published)


run_scenario(run_test)
