#!/usr/bin/env python3
"""Another local user who has a capture of a library client's connection releases its lock.

That user presents the captured owner string on a socket of its own. With --control the last
character of the string is wrong.
"""

import contextlib
import os
import socket

import nfs_client
import rangefs
import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from kernel_guest import TcpProxy

RECORD = wire.ByteRange(0, 4096)


class CapturingProxy(TcpProxy):
    chunks: list[bytes] = []

    def forward_data(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                self.chunks.append(data)
                target.sendall(data)


def release_captured_lock(server: Server, capture: bytes) -> None:
    other = nfs_client.Client(server.port, server.lease_seconds)
    reader = wire.Reader(capture[capture.index(b"posting on ") - 12 :])
    other._verifier, other._owner = reader.read_fixed(8), reader.read_opaque()
    if IS_CONTROL:
        other._owner = other._owner[:-1] + (b"1" if other._owner.endswith(b"0") else b"0")
    os.seteuid(1001)
    try:
        other.establish_session()
    finally:
        os.seteuid(0)
    lock_result = wire.pack_uint32(wire.Opcode.LOCK, wire.Status.OK, 1)
    stateid = wire.Reader(capture[capture.rindex(lock_result) + 8 :]).read_stateid()
    other.call([wire.PUTROOTFH, wire.build_lookup(b"ledger"), wire.build_locku(stateid, RECORD)])


def check_lock() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--no-root-squash") as server:
        proxy = CapturingProxy(("127.0.0.1", server.port))
        program = rangefs.Client(f"127.0.0.1:{proxy.port}", name="posting", delegations=False)
        clerk = rangefs.Client(f"127.0.0.1:{server.port}", delegations=False)
        with program, clerk, program.open("ledger", "c+", permissions=0o600) as ledger:
            ledger.lock(0, 4096)
            with contextlib.suppress(wire.RpcError, nfs_client.UnexpectedStatus):
                release_captured_lock(server, b"".join(proxy.chunks))
            is_held = clerk.open("ledger").test_lock(0, 4096) is not None
        return is_held, "the program keeps its lock", f"{is_held=}"


run_scenario(check_lock)
