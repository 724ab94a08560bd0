#!/usr/bin/env python3
"""The rule `network = "unix"` applies to `serve --mount` only while its own member is the primary.

All members have that rule, which docs/security.md shows for "the mount for batch jobs". It makes
the mount read-only. After a switchover, a program on the mount overwrites a file.

--job-as-root   the rule has `root_squash = false` instead, and root's job gets EACCES
--control       no switchover
"""

import errno
import os
import signal
import sys

from cluster_harness import IS_CONTROL, run_scenario, wait_until
from common import is_mounted, read_file, write_file

RUNS_JOB_AS_ROOT = "--job-as-root" in sys.argv
RULES = f"""
[[client]]
network = "unix"
{"root_squash = false" if RUNS_JOB_AS_ROOT else "read_only = true"}

[[client]]
network = "127.0.0.0/8"
root_squash = false
"""


def try_overwrite(path, data):
    try:
        write_file(path, data)
        return "written"
    except OSError as error:
        return errno.errorcode[error.errno]


def check_rule_across_switchover(cluster):
    group = cluster.root
    member = group.members[0]
    mountpoint = cluster.directory / "server-mount"
    mountpoint.mkdir()
    cluster.mountpoints.append(mountpoint)
    member.extra_arguments = [f"--mount={mountpoint}"]
    for restarted in group.members:
        restarted.stop_server(signal.SIGTERM)
        restarted.settings_path.write_text(RULES)
        restarted.start_server()
        group.wait_for_primary()
    group.move_primary(member)
    wait_until(lambda: is_mounted(mountpoint))
    cluster.stack.callback(cluster.kill_host_mounts, [member.data_directory])
    other_mountpoint, _ = cluster.start_mount("other")
    write_file(other_mountpoint / "ledger", b"original")
    os.chmod(other_mountpoint / "ledger", 0o644 if RUNS_JOB_AS_ROOT else 0o666)

    first_outcome = try_overwrite(mountpoint / "ledger", b"first")
    if not IS_CONTROL:
        group.move_primary(group.members[1])
    second_outcome = try_overwrite(mountpoint / "ledger", b"second")
    actual = first_outcome, second_outcome, read_file(other_mountpoint / "ledger")
    expected = ("EROFS", "EROFS", b"original")
    if RUNS_JOB_AS_ROOT:
        expected = ("written", "written", b"second")
    return actual == expected, expected, actual


run_scenario(check_rule_across_switchover, ["main"])
