#!/usr/bin/env python3
"""The server's own mount needs no rule. But with client rules, that mount is
refused.

The root group's primary has `--mount` and one rule, for a desktop network. A program on that mount
opens a file in group east. With --failover it instead holds a lock in the root group across a
switchover. With --control there is no rule. --separate-secrets gives east its own group secret.
With --unlisted-host, connections to east come from an address that allow_network omits.
"""

import contextlib
import pathlib
import signal
import socket
import struct
import subprocess
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario, wait_until

SOURCE_ADDRESS_COMMANDS = """
ip address add 192.0.2.1/32 dev lo
nft 'table ip nat { chain postrouting { type nat hook postrouting priority 100;
  ip daddr 127.0.2.0/24 tcp dport 2049 snat to 192.0.2.1; }; }'
"""
NULL_CALL = struct.pack(">11I", 0x80000028, 1, 0, 2, 100003, 4, 0, 0, 0, 0, 0)


def is_answered_without_key(member):
    with contextlib.suppress(ConnectionError):
        with socket.create_connection((member.host, 2049), 30) as stream:
            stream.sendall(NULL_CALL)
            return bool(stream.recv(1))
    return False


def check_server_mount(cluster):
    if "--separate-secrets" in sys.argv:
        east = cluster.groups["east"]
        (east.directory / "group.key").write_text("e" * 32)
        for member in east.members:
            member.stop_server()
        for member in east.members:
            member.start_server()
        east.move_primary(east.members[0])
    cluster.add_volume("/east", "east")
    member = cluster.root.members[0]
    mount_point = cluster.directory / "server-mount"
    mount_point.mkdir()
    cluster.mountpoints.append(mount_point)
    if "--unlisted-host" in sys.argv:
        subprocess.run(["sh", "-ec", SOURCE_ADDRESS_COMMANDS], check=True)
    member.stop_server(signal.SIGTERM)
    member.extra_arguments = [f"--mount={mount_point}"]
    member.start_server()
    cluster.root.move_primary(member)
    wait_until(lambda: f" {mount_point} " in pathlib.Path("/proc/self/mounts").read_text())
    cluster.stack.callback(cluster.kill_host_mounts, [member.data_directory])
    if not IS_CONTROL:
        member.settings_path.write_text('[[client]]\nnetwork = "127.9.0.0/16"\n')
        member.run_admin("reload").check_returncode()
    time.sleep(3)

    program = cluster.start_agent("program")
    program.run_source(
        f"descriptor = os.open('{mount_point}/ledger', os.O_RDWR | os.O_CREAT, 0o666)"
    )
    program.run_source(
        "fcntl.lockf(descriptor, fcntl.LOCK_EX); os.write(descriptor, b'record');"
        " os.fsync(descriptor)"
    )
    if "--failover" in sys.argv:
        cluster.root.move_primary(cluster.root.members[1])
        actual = program.try_source("os.pwrite(descriptor, b'record', 0)", 20)
    else:
        actual = program.try_source(
            f"os.write(os.open('{mount_point}/east/ledger', os.O_RDWR | os.O_CREAT), b'record')"
        )
    if "--unlisted-host" in sys.argv:
        if is_answered_without_key(cluster.groups["east"].wait_for_primary()):
            return False, "that host gets nothing without the key", "a NULL call was answered"
    return actual == "6", "a write of 6 bytes", actual


run_scenario(check_server_mount, ["main", "east"])
