#!/usr/bin/env python3
"""A server whose kernel cannot name a TCP socket's user starts, and refuses all local clients.

A seccomp filter denies the server NETLINK_SOCK_DIAG sockets; with --control it does not.
"""

import ctypes
import errno
import socket
import struct

from operator_harness import IS_CONTROL, Agent, HarnessError, Server, run_scenario

NETLINK_SOCK_DIAG = 4
SYS_SOCKET = 41
PR_SET_SECCOMP = 22
SECCOMP_MODE_FILTER = 2
BPF_LOAD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06


def deny_sock_diag():
    instructions = [
        (BPF_LOAD, 0, 0, 0),
        (BPF_JUMP_IF_EQUAL, 0, 5, SYS_SOCKET),
        (BPF_LOAD, 0, 0, 16),
        (BPF_JUMP_IF_EQUAL, 0, 3, socket.AF_NETLINK),
        (BPF_LOAD, 0, 0, 32),
        (BPF_JUMP_IF_EQUAL, 0, 1, NETLINK_SOCK_DIAG),
        (BPF_RETURN, 0, 0, 0x50000 | errno.EPROTONOSUPPORT),
        (BPF_RETURN, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    if ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) != 0:
        raise HarnessError("prctl(PR_SET_SECCOMP) failed")


def check_start(workspace):
    expected = "a local client connects, or the start fails and names tcp_diag"
    server = Server(workspace)
    try:
        server.start(preexec_fn=None if IS_CONTROL else deny_sock_diag)
    except HarnessError:
        is_refusal = server.process.poll() == 1 and "tcp_diag" in server.read_log()
        return is_refusal and not IS_CONTROL, expected, server.read_log()
    status = Agent(workspace).try_source(f"rangefs.Client({server.address!r}).close()")[0]
    return status == "ok", expected, f"the server starts; a local client: {status}"


run_scenario(check_start)
