#!/usr/bin/env python3
"""A mount with a mount key must start TLS only with a server whose public key it has been given.

A mock server accepts the mount's key, and answers with its own. With --control that key is listed.
"""

import socket
import struct

from group_harness import IS_CONTROL, PROGRAM, run_scenario
from host_mount_holder import create_mountpoint

SERVER_KEY = b"09" + b"00" * 31  # The base point of X25519.


def run_test(group):
    key_path = group.directory / "mount.key"
    key_path.write_text("1" * 64)
    (group.directory / "mount.key.servers").write_bytes(SERVER_KEY if IS_CONTROL else b"2" * 64)
    listener = socket.create_server(("127.0.0.1", 2049))
    mountpoint = create_mountpoint(group)
    command = [PROGRAM, "mount", "127.0.0.1", mountpoint, f"-omount_key={key_path}"]
    group.start_process("mount", command)
    stream = listener.accept()[0].makefile("rwb")
    call = stream.read(int.from_bytes(stream.read(4), "big") & 0x7FFFFFFF)
    reply = call[:4] + struct.pack(">4I8s2I64s", 1, 0, 0, 8, b"STARTTLS", 0, 64, SERVER_KEY)
    stream.write(struct.pack(">I", 0x80000000 | len(reply)) + reply)
    stream.flush()
    try:
        starts_tls = bool(stream.read(1))
    except ConnectionResetError:
        starts_tls = False
    return starts_tls == IS_CONTROL, f"starts_tls={IS_CONTROL}", f"{starts_tls=}"


run_scenario(run_test)
