#!/usr/bin/env python3
"""No standby takes over while etcd needs longer than the standby timeout for each response.

A proxy delays etcd's responses by 450 ms, and the primary is killed. --control adds no delay.
"""

import contextlib
import socket
import threading
import time

from group_harness import ETCD_ADDRESS, IS_CONTROL, poll_until, run_scenario

PROXY_PORT = 2479
DELAY_SECONDS = 0.45
is_slow = threading.Event()


def forward_bytes(source, target, is_delayed):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_delayed and is_slow.is_set() and data.startswith(b"HTTP/"):
                time.sleep(DELAY_SECONDS)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def run_proxy(listener):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection((ETCD_ADDRESS, 2379))
        for arguments in (client, server, False), (server, client, True):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def run_test(group):
    group.write_config("abc")
    path = group.directory / "group.toml"
    path.write_text(path.read_text().replace(":2379", f":{PROXY_PORT}"))
    group.start_etcd()
    listener = socket.create_server((ETCD_ADDRESS, PROXY_PORT))
    threading.Thread(target=run_proxy, args=[listener], daemon=True).start()
    group.start_members("abc")
    primary = group.wait_for_primary()
    if not IS_CONTROL:
        is_slow.set()
    group.kill_processes(primary)
    start_time = time.monotonic()
    successor = poll_until(group.find_primary, 30)
    actual = f"{successor=} after {time.monotonic() - start_time:.1f} s"
    return successor is not None, "a standby serves within 30 s", actual


run_scenario(run_test)
