#!/usr/bin/env python3
"""Under a lock, `sendfile` returns zeros past the end of a file that another client has truncated.

The server executes an append, and a proxy delays its reply. Another mount truncates the file under
a lock, and a `sendfile` caches the last page. The reply then raises the kernel's size again, which
no later lock corrects. With --control the reply precedes the truncation.
"""

import fcntl
import os
import time

from harness import (IS_CONTROL, Deployment, Worker, hold_lock, read_with_sendfile, run_scenario,
                     write_file)
from reply_proxy import ReplyProxy

RECORD = b"record of this mount;"
INITIAL_SIZE, FINAL_SIZE = 10_000, 100


def send_under_lock():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "journal", b"x" * INITIAL_SIZE)
        other_output = os.open(other / "journal", os.O_WRONLY)
        reader = os.open(mount / "journal", os.O_RDONLY)
        writer = Worker(deployment)
        writer.check_code(f"output = os.open({mount / 'journal'!r}, os.O_WRONLY | os.O_APPEND)")
        proxy.withhold_reply(RECORD, lambda: writer.send_code(f"os.write(output, {RECORD!r})"))

        def finish_append():
            proxy.deliver_reply()
            assert writer.receive_outcome() == str(len(RECORD))

        if IS_CONTROL:
            finish_append()
        with hold_lock(other_output):
            os.ftruncate(other_output, FINAL_SIZE)
        read_with_sendfile(reader, INITIAL_SIZE)  # Caches the new last page.
        if not IS_CONTROL:
            finish_append()
        time.sleep(2)  # Longer than any documented delay of a size.
        with hold_lock(reader, lock_type=fcntl.F_RDLCK):
            return FINAL_SIZE, len(read_with_sendfile(reader, INITIAL_SIZE))


run_scenario(send_under_lock)
