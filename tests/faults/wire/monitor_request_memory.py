#!/usr/bin/env python3
"""The monitor buffers one HTTP request without a bound, so an unprivileged local user can end the
server.

User 65534 sends two requests to a server whose data segment is limited to 2 GiB: a brotli body of
under 64 KiB that decodes to 400 MiB, and up to 2,300 MiB of header lines. The control sends small
ones.
"""

import ctypes
import os
import socket
import time

from harness import IS_CONTROL, Server, find_free_port, run_scenario

MAX_GROWTH_MIB = 128


def compress_zeros(size: int) -> bytes:
    encoder = ctypes.CDLL("libbrotlienc.so.1")
    output = ctypes.create_string_buffer(65536)
    output_size = ctypes.c_size_t(len(output))
    if not encoder.BrotliEncoderCompress(
        5, 24, 0, ctypes.c_size_t(size), bytes(size), ctypes.byref(output_size), output
    ):
        raise RuntimeError("BrotliEncoderCompress failed")
    return output.raw[: output_size.value]


def send_as_nobody(port: int, parts: list[bytes]) -> None:
    process_id = os.fork()
    if process_id == 0:
        exit_code = 2
        try:
            os.setuid(65534)
            with socket.socket() as stream:
                stream.settimeout(30)
                stream.connect(("127.0.0.1", port))
                exit_code = 0  # The server may close the connection early.
                for part in parts:
                    stream.sendall(part)
                stream.recv(4096)
        finally:
            os._exit(exit_code)
    if os.waitpid(process_id, 0)[1] != 0:
        raise RuntimeError(f"user 65534 cannot connect to port {port}")


def check_monitor() -> tuple[bool, str, str]:
    port = find_free_port()
    expected = f"the server keeps running, and its peak memory grows by under {MAX_GROWTH_MIB} MiB"
    with Server(
        "--monitor", f"127.0.0.1:{port}", "--log-size-mib", "32", memory_limit_mib=2048
    ) as server:
        initial_mib = server.get_memory_mib()
        body = compress_zeros(1000 if IS_CONTROL else 400 << 20)
        send_as_nobody(
            port,
            [
                b"POST /api/status HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: br\r\n"
                b"Content-Length: %d\r\n\r\n" % len(body) + body
            ],
        )
        growth_mib = server.get_memory_mib() - initial_mib if server.is_running() else 0
        actual = f"a body of {len(body)} bytes added {growth_mib} MiB"
        header_lines = (b"X-Padding: " + b"a" * 8179 + b"\r\n") * (1 if IS_CONTROL else 128)
        send_as_nobody(
            port,
            [b"GET /health HTTP/1.1\r\nHost: localhost\r\n"]
            + [header_lines] * (1 if IS_CONTROL else 2300)
            + [b"\r\n"],
        )
        time.sleep(1)
        if not server.is_running():
            return (
                False,
                expected,
                (
                    f"{actual}; after the header lines the server ended with status "
                    f"{server.process.returncode}: {server.read_log_tail(95)!r}"
                ),
            )
        growth_mib = server.get_memory_mib() - initial_mib
        return growth_mib < MAX_GROWTH_MIB, expected, f"{actual}; total growth {growth_mib} MiB"


run_scenario(check_monitor)
