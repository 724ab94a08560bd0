#!/usr/bin/env python3
"""Six monitor connections that each send one byte every 0.5 s block /health/primary and /metrics.

The control opens five such connections.
"""

import contextlib
import socket
import threading
import time
import urllib.request

from harness import IS_CONTROL, Server, find_free_port, run_scenario

TIMEOUT_SECONDS = 40


def send_slowly(port: int) -> None:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as stream:
        stream.sendall(b"GET /health HTTP/1.1\r\nX-Padding: ")
        for _ in range(2 * TIMEOUT_SECONDS + 10):
            stream.sendall(b"a")
            time.sleep(0.5)


def check_health_route() -> tuple[bool, str, str]:
    port = find_free_port()
    expected = f"/health/primary answers 200 within {TIMEOUT_SECONDS} s"
    with Server("--monitor", f"127.0.0.1:{port}", "--log-size-mib", "32"):
        for _ in range(5 if IS_CONTROL else 6):
            threading.Thread(target=send_slowly, args=(port,), daemon=True).start()
        time.sleep(1)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            status = opener.open(
                f"http://127.0.0.1:{port}/health/primary", timeout=TIMEOUT_SECONDS
            ).status
        except OSError as error:
            return False, expected, repr(error)
        return status == 200, expected, f"status {status}"


run_scenario(check_health_route)
