#!/usr/bin/env python3
"""`serve --mount` reports READY=1 and good health while its mountpoint is the local directory.

A member of group east starts while the root group is down, as after a power loss. A job starts at
READY=1, locks a ledger below the mountpoint, and appends a record with fsync. The mount appears
once the root group is back, and hides that record.

--single-server   the server is no member, and nothing is down
--control         the job also waits until the directory is mounted
"""

import errno
import fcntl
import os
import signal
import socket
import sys

from cluster_harness import IS_CONTROL, PROGRAM, run_scenario, wait_until
from common import is_mounted, read_file

USES_SINGLE_SERVER = "--single-server" in sys.argv


def append_record(path):
    try:
        with open(path, "ab", buffering=0) as ledger:
            fcntl.lockf(ledger, fcntl.LOCK_EX)
            ledger.write(b"record")
            os.fsync(ledger)
        return "acknowledged"
    except OSError as error:
        return errno.errorcode[error.errno]


def receive_readiness(notifications):
    try:
        return notifications.recv(100) == b"READY=1"
    except TimeoutError:
        return False


def check_job_at_readiness(cluster):
    mountpoint = cluster.directory / "server-mount"
    mountpoint.mkdir()
    cluster.mountpoints.append(mountpoint)
    notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notifications.bind(cluster.get_path("notify"))
    notifications.settimeout(15)
    member = cluster.groups["east"].members[0]
    data_directory = cluster.directory / "single" if USES_SINGLE_SERVER else member.data_directory
    cluster.stack.callback(cluster.kill_host_mounts, [data_directory])
    is_root_group_down = not USES_SINGLE_SERVER and not IS_CONTROL
    if is_root_group_down:
        cluster.root.stop_members()
    os.environ["NOTIFY_SOCKET"] = notifications.getsockname()
    if USES_SINGLE_SERVER:
        command = [PROGRAM, "serve", f"--data-dir={data_directory}", f"--mount={mountpoint}"]
        cluster.start_process("single", [*command, "--listen=127.0.9.1:2049", "--log-size-mib=16"])
    else:
        member.stop_server(signal.SIGTERM)
        member.extra_arguments = [f"--mount={mountpoint}"]
        member.start_server()
    del os.environ["NOTIFY_SOCKET"]

    expected = "the job does not start, fails, or its record is in the mounted file system"
    if not receive_readiness(notifications):
        return not IS_CONTROL, expected, "no READY=1 without the mount"
    if IS_CONTROL:
        wait_until(lambda: is_mounted(mountpoint))
    was_mounted = is_mounted(mountpoint)
    if is_root_group_down:
        cluster.groups["east"].wait_for_primary()
        print("health:", member.run_admin("health"))
        # A mount that exists would make the job wait for the root group.
        if was_mounted:
            cluster.root.start_members()
    outcome = append_record(mountpoint / "ledger")
    if is_root_group_down and not was_mounted:
        cluster.root.start_members()
    wait_until(lambda: is_mounted(mountpoint))
    stored = read_file(mountpoint / "ledger") if (mountpoint / "ledger").exists() else None
    actual = f"was_mounted={was_mounted} outcome={outcome} stored={stored}"
    return outcome != "acknowledged" or stored == b"record", expected, actual


run_scenario(check_job_at_readiness, ["main", "east"])
