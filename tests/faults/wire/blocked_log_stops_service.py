#!/usr/bin/env python3
"""A server whose standard error is a full pipe must serve clients, and stop on SIGTERM.

An oversized record makes an event loop log a warning before it closes the connection. In the
control the pipe is empty.
"""

import contextlib
import os
import socket
import subprocess

from harness import IS_CONTROL, Server, run_scenario


def check_service() -> tuple[bool, str, str]:
    server = Server("--log-size-mib", "32")
    os.mkfifo(server.log_path)
    pipe = os.open(server.log_path, os.O_RDWR | os.O_NONBLOCK)
    expected = "served, and ended with status 0"
    with server:
        with contextlib.suppress(BlockingIOError):
            while not IS_CONTROL:
                os.write(pipe, b"\n")
        try:
            with socket.create_connection(("127.0.0.1", server.port), timeout=30) as stream:
                stream.sendall(b"\xff" * 4)
                stream.recv(1)
            server.connect_client().open_file(b"ledger", create=True)
            server.process.terminate()
            actual = f"served, and ended with status {server.process.wait(60)}"
        except (OSError, subprocess.TimeoutExpired) as error:
            actual = repr(error)
        return actual == expected, expected, actual


run_scenario(check_service)
