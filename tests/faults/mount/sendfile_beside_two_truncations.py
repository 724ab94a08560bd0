#!/usr/bin/env python3
"""A sendfile returns zeros past the size from another client's truncation, beside a local one.

A proxy withholds the reply to a local ftruncate. Another mount shrinks the file further, and a
second process then copies it. The reply is delivered if the copy waits for it.
With --empty the other mount leaves no byte, and the copy must return 0.
With --answered the local call has its reply, but waits for a third process's withheld page read.
The copy then repeats its call after EINTR. With --past-end it starts in a page past the new end.
With --untraceable its caller is outside the mount's PID namespace.
With --control the local call has ended before the other one.
"""

import os
import struct
import sys
import time

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

PAGE_SIZE = 4096
LOCAL_SIZE = 0x41234
LAST_PAGE_OFFSET = 0 if "--empty" in sys.argv else 0x30000
RECORD_SIZE = 0 if "--empty" in sys.argv else 8
IS_PAST_END = "--past-end" in sys.argv
FIRST_PAGE = b"first page".ljust(PAGE_SIZE)
SETUP_CODE = """
journal = os.open({path!r}, os.O_RDWR)
os.posix_fadvise(journal, 0, 0, os.POSIX_FADV_RANDOM)
"""


def copy_beside_truncations():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
        mount = deployment.start_mount("first", proxy.port, prefix=prefix)
        other = deployment.start_mount("other")
        write_file(other / "journal", FIRST_PAGE + b"x" * 2 * LOCAL_SIZE)
        journal = os.open(other / "journal", os.O_WRONLY)
        truncator, reader, blocker = (Worker(deployment) for _ in range(3))
        for worker in truncator, reader, blocker:
            worker.check_code(SETUP_CODE.format(path=mount / "journal"))
        truncation = f"os.ftruncate(journal, {LOCAL_SIZE})"
        if "--answered" in sys.argv:
            code = f"os.sendfile(os.pipe()[1], journal, 0, {PAGE_SIZE})"
            proxy.withhold_reply(FIRST_PAGE, lambda: blocker.send_code(code))
            truncator.send_code(truncation)
        else:
            size_pattern = struct.pack(">Q", LOCAL_SIZE)
            proxy.withhold_reply(size_pattern, lambda: truncator.send_code(truncation))
        is_withheld = not IS_CONTROL
        if IS_CONTROL:
            proxy.deliver_reply()
            assert truncator.receive_outcome() == "success"
        while os.fstat(journal).st_size != LOCAL_SIZE:
            time.sleep(0.01)
        time.sleep(0.2)
        os.ftruncate(journal, LAST_PAGE_OFFSET + RECORD_SIZE)
        offset = LAST_PAGE_OFFSET + PAGE_SIZE * IS_PAST_END
        reader.send_code(f"os.sendfile(os.pipe()[1], journal, {offset}, {PAGE_SIZE})")
        count = reader.receive_outcome(3)
        if is_withheld:
            proxy.deliver_reply()
            assert truncator.receive_outcome() == "success"
        if count == "timeout":
            count = reader.receive_outcome()
        return f"sendfile returns {0 if IS_PAST_END else RECORD_SIZE}", f"sendfile returns {count}"


run_scenario(copy_beside_truncations)
