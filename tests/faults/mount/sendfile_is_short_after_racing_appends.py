#!/usr/bin/env python3
"""`sendfile` and `copy_file_range` omit the end of the mount's own append, which has returned.

A proxy delays that append while another mount appends. The kernel raises its size from the offset
that it chose, and the mount corrects that only at the next open, stat or lock, although the file is
open for reading. With --control the other mount appends before the call begins.
"""

import os
import time

from harness import IS_CONTROL, Deployment, Worker, read_with_sendfile, run_scenario, write_file
from reply_proxy import ReplyProxy

HEADER, OTHER_RECORD, OWN_RECORD = b"header;", b"other;", b"record of this mount;"


def send_after_appends():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "journal", HEADER)
        other_output = os.open(other / "journal", os.O_WRONLY | os.O_APPEND)
        reader = os.open(mount / "journal", os.O_RDONLY)
        copy = os.open(mount / "copy", os.O_WRONLY | os.O_CREAT)
        writer = Worker(deployment)
        writer.check_code(f"output = os.open({mount / 'journal'!r}, os.O_WRONLY | os.O_APPEND)")
        if IS_CONTROL:
            os.write(other_output, OTHER_RECORD)
        proxy.withhold_call(
            OWN_RECORD, lambda: writer.send_code(f"os.write(output, {OWN_RECORD!r})")
        )
        if not IS_CONTROL:
            os.write(other_output, OTHER_RECORD)
        proxy.deliver_call()
        assert writer.receive_outcome() == str(len(OWN_RECORD))
        time.sleep(2)  # Longer than any documented delay of a size.
        expected = HEADER + OTHER_RECORD + OWN_RECORD
        actual = read_with_sendfile(reader, 100), os.copy_file_range(reader, copy, 100, 0, 0)
        return (expected, len(expected)), actual


run_scenario(send_after_appends)
