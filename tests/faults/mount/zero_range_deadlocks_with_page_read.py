#!/usr/bin/env python3
"""FALLOC_FL_ZERO_RANGE and a page read wait for each other after another client's truncation.

Proxies delay the READ of a `sendfile` and the ALLOCATE of a `fallocate` while another mount
truncates the file below that page. The mount repeats the empty read until the `fallocate` ends,
which waits behind a drop of that page. With --control the file is not truncated.
"""

import os
import struct

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

READ_OFFSET = 0x12340000
ZEROED_SIZE = 0x4321
FALLOC_FL_ZERO_RANGE = 0x10


def zero_range_beside_read():
    with Deployment() as deployment:
        read_proxy = ReplyProxy(deployment.port)
        allocation_proxy = ReplyProxy(read_proxy.port)
        mount = deployment.start_mount("first", allocation_proxy.port)
        other = deployment.start_mount("other")
        write_file(other / "image", b"header")
        image = os.open(other / "image", os.O_RDWR)
        os.ftruncate(image, 2 * READ_OFFSET)
        reader, writer = Worker(deployment), Worker(deployment)
        for worker in reader, writer:
            worker.check_code(f"import ctypes; image = os.open({mount / 'image'!r}, os.O_RDWR)")
        read_proxy.withhold_call(
            struct.pack(">Q", READ_OFFSET),
            lambda: reader.send_code(f"os.sendfile(os.pipe()[1], image, {READ_OFFSET}, 100)"),
        )
        allocation_proxy.withhold_call(
            struct.pack(">QQ", 0, ZEROED_SIZE),
            lambda: writer.send_code(
                f"ctypes.CDLL(None).fallocate(image, {FALLOC_FL_ZERO_RANGE}, ctypes.c_int64(0), "
                f"ctypes.c_int64({ZEROED_SIZE}))"
            ),
        )
        if not IS_CONTROL:
            os.ftruncate(image, 2 * ZEROED_SIZE)
        read_proxy.deliver_call()
        allocation_proxy.deliver_call()
        outcomes = [writer.receive_outcome(25), reader.receive_outcome(5)]
        print(f"fallocate and sendfile: outcomes={outcomes}")
        return "blocked calls: 0", f"blocked calls: {outcomes.count('timeout')}"


run_scenario(zero_range_beside_read)
