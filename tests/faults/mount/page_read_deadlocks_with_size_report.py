#!/usr/bin/env python3
"""Page reads never end after another client has changed the file's size several times beside them.

Proxies delay the READ calls of several `sendfile` calls while another mount resizes the file. The
mount's reports of the new sizes wait for those pages. Each read then needs a task in a size queue,
and can get the queue of such a report. With --control the READ calls are not delayed.
"""

import os
import struct
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

OFFSETS = [index * 0x12340000 for index in range(1, 9)]


def read_beside_resizes():
    with Deployment() as deployment:
        proxies = []
        for _ in OFFSETS:
            proxies.append(ReplyProxy(proxies[-1].port if proxies else deployment.port))
        mount = deployment.start_mount("first", proxies[-1].port)
        other = deployment.start_mount("other")
        write_file(other / "log", b"header")
        log = os.open(other / "log", os.O_RDWR)
        os.ftruncate(log, 2 * OFFSETS[-1])
        readers = [Worker(deployment) for _ in OFFSETS]
        for reader in readers:
            reader.check_code(f"log = os.open({mount / 'log'!r}, os.O_RDONLY)")
        for reader, proxy, offset in zip(readers, proxies, OFFSETS):
            code = f"os.sendfile(os.pipe()[1], log, {offset}, 100)"
            if IS_CONTROL:
                reader.send_code(code)
            else:
                proxy.withhold_call(struct.pack(">Q", offset), lambda: reader.send_code(code))
        for size in 100, 200, 300, 400:
            os.ftruncate(log, size)
        for proxy in () if IS_CONTROL else proxies:
            proxy.deliver_call()
        deadline = time.monotonic() + 30
        outcomes = [
            reader.receive_outcome(max(deadline - time.monotonic(), 0)) for reader in readers
        ]
        print(f"outcomes={outcomes}")
        return "blocked calls: 0", f"blocked calls: {outcomes.count('timeout')}"


run_scenario(read_beside_resizes)
