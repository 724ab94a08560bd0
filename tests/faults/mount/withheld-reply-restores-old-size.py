#!/usr/bin/env python3
"""The late reply to fchmod (with --link: link) must not restore a size that discards stores.

A proxy withholds that reply until the second mount has appended a record and a clerk on the first
has locked it. The reply arrives before or after the clerk's store into that record. With --control
it arrives before the append.
"""

import os
import struct
import sys

from harness import IS_CONTROL, Deployment, Worker, hold_lock, run_scenario, write_file
from reply_proxy import ReplyProxy

MODE = 0o765
LINK_OPERATION = 11


def update_appended_record(first, second, proxy, changer, clerk, order):
    write_file(second / order, bytes(4096))
    job = os.open(second / order, os.O_RDWR)
    clerk.check_code(f"ledger = os.open({first / order!r}, os.O_RDWR)")
    clerk.check_code("mapping = mmap.mmap(ledger, 4096)")
    with hold_lock(job):
        os.ftruncate(job, 8)
    changer.check_code(f"os.chdir({first.path!r}); ledger = os.open({order!r}, os.O_RDONLY)")
    if "--link" in sys.argv:
        os.fchmod(job, MODE)
        # The call's operation and name. The new attributes can also be in the reply to a refresh.
        pattern = struct.pack(">II", LINK_OPERATION, len(order)) + order.encode()
        code = f"os.link({order!r}, 'links/{order}')"
    else:
        pattern, code = struct.pack(">II", 4, MODE), f"os.fchmod(ledger, {MODE})"

    def finish_change_at(step):
        if step == ("before-append" if IS_CONTROL else order):
            proxy.deliver_reply()
            assert changer.receive_outcome() == "success"

    proxy.withhold_reply(pattern, lambda: changer.send_code(code))
    finish_change_at("before-append")
    with hold_lock(job):
        os.pwrite(job, b"appended", 8)
    clerk.check_code("with hold_lock(ledger): pass")
    finish_change_at("before-lock")
    clerk.check_code("set_lock(ledger, fcntl.F_WRLCK); mapping[8:16] = b'APPROVED'")
    finish_change_at("after-store")
    clerk.check_code("set_lock(ledger, fcntl.F_UNLCK)")
    with hold_lock(job):
        return os.pread(job, 8, 8)


def update_appended_records():
    with Deployment(shared_mappings=True) as deployment:
        proxy = ReplyProxy(deployment.port)
        first = deployment.start_mount("first", proxy.port)
        second, changer = deployment.start_mount("second"), Worker(deployment)
        os.mkdir(second / "links")
        # A page fault in this process would hold the interpreter lock that the proxy needs.
        clerk = Worker(deployment)
        records = {
            order: update_appended_record(first, second, proxy, changer, clerk, order)
            for order in ("before-lock", "after-store")
        }
        return dict.fromkeys(records, b"APPROVED"), records


run_scenario(update_appended_records)
