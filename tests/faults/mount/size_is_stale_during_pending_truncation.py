#!/usr/bin/env python3
"""An unlocked sendfile misses an append that has returned, while a local ftruncate is pending.

A proxy withholds the reply to an ftruncate, and forwards all other records. Another mount appends a
record, which a second process on the first mount then copies. With --control the reply is delivered
before the append. With --shared-mappings the mounts have that option.
"""

import os
import struct
import sys
import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file
from reply_proxy import ReplyProxy

TRUNCATED_SIZE = 0x1234
RECORD = b"record"


def copy_appended_record():
    with Deployment(shared_mappings="--shared-mappings" in sys.argv) as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "journal", b"header")
        journal = os.open(other / "journal", os.O_WRONLY | os.O_APPEND)
        truncator, reader = Worker(deployment), Worker(deployment)
        for worker in (truncator, reader):
            worker.check_code(f"journal = os.open({mount / 'journal'!r}, os.O_RDWR)")
        proxy.withhold_reply(
            struct.pack(">Q", TRUNCATED_SIZE),
            lambda: truncator.send_code(f"os.ftruncate(journal, {TRUNCATED_SIZE})"),
        )
        if IS_CONTROL:
            proxy.deliver_reply()
            assert truncator.receive_outcome() == "success"
        time.sleep(0.2)
        start_time = time.monotonic()
        os.write(journal, RECORD)
        print(f"the append took {time.monotonic() - start_time:.2f} s")
        reader.send_code(f"os.sendfile(os.pipe()[1], journal, {TRUNCATED_SIZE}, 100)")
        count = reader.receive_outcome(3)
        if not IS_CONTROL:
            proxy.deliver_reply()
            assert truncator.receive_outcome() == "success"
        if count == "timeout":
            count = reader.receive_outcome()
        return f"sendfile returns {len(RECORD)}", f"sendfile returns {count}"


run_scenario(copy_appended_record)
