#!/usr/bin/env python3
"""FALLOC_FL_ZERO_RANGE and another client's truncation leave a size that neither order gives.

A proxy delays the write of zeros while another mount empties the file. That write extends the file
again, to the end of its former data. With --control the truncation precedes the call.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, common, write_file
from reply_proxy import ReplyProxy

DATA_SIZE, ZEROED_SIZE = 4096, 100_000
FALLOC_FL_ZERO_RANGE = 0x10


def zero_range_beside_truncation():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "image", b"x" * DATA_SIZE)
        image = os.open(other / "image", os.O_WRONLY)
        writer = Worker(deployment)
        writer.check_code(f"import ctypes; image = os.open({mount / 'image'!r}, os.O_WRONLY)")
        code = (
            f"ctypes.CDLL(None).fallocate(image, {FALLOC_FL_ZERO_RANGE}, ctypes.c_int64(0), "
            f"ctypes.c_int64({ZEROED_SIZE}))"
        )
        if IS_CONTROL:
            os.ftruncate(image, 0)
            writer.send_code(code)
        else:
            proxy.withhold_call(bytes(DATA_SIZE), lambda: writer.send_code(code))
            os.ftruncate(image, 0)
            proxy.deliver_call()
        assert writer.receive_outcome() == "0"
        size = os.fstat(image).st_size
        return size in (0, ZEROED_SIZE), f"size 0 or {ZEROED_SIZE}", f"size {size}"


common.report_scenario(zero_range_beside_truncation, timeout=110)
