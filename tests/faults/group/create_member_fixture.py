#!/usr/bin/env python3
"""Writes fixtures/VERSION.tar.xz: the directories and etcd value of a group after a power loss.

Usage: tests/faults/run --build-directory RELEASE_BUILD "group/create_member_fixture VERSION"
"""

import subprocess
import sys

from group_harness import FIXTURE_DIRECTORY, STATE_KEY, make_fixture_ledger, run_scenario


def create_fixture(group):
    group.serve_options = ["--lease-seconds=5"]
    group.start_group("abc")
    with group.connect_client() as client:
        with client.open("ledger", "x+") as file:
            file.write(0, make_fixture_ledger())
        # More than the log holds, so that only the data file has the ledger.
        with client.open("padding", "x+") as file:
            for _ in range(2 * group.log_size_mib):
                file.write(0, bytes(1 << 20))
    group.wait_for_primary()
    group.kill_processes("abc")
    state = group.run_etcdctl("get", "--print-value-only", STATE_KEY).stdout
    (group.directory / "state.json").write_text(state)
    path = FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.xz"
    command = ["tar", "-cJSf", path, "--exclude=*.sock", "--numeric-owner", *"abc", "state.json"]
    subprocess.run(command, cwd=group.directory, check=True)
    return True, "a fixture", path


run_scenario(create_fixture)
