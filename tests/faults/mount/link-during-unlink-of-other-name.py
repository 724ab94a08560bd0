#!/usr/bin/env python3
"""A link must succeed although another name of its file is removed after the source's lookup.

The link waits for the file's lock, and a `stat` gets the new link count before the kernel has the
reply of that removal. With --rename a rename replaces the name. With --chmod the file's mode has
changed before. With --listed a listing precedes the `stat`. With --control there is no `stat`.
"""

import os
import struct
import sys

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, wait_until, write_file
from reply_proxy import ReplyProxy

REMOVE_OPCODE, RENAME_OPCODE = 28, 29


def link_during_removal():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount, other = deployment.start_mount("first", proxy.port), deployment.start_mount("other")
        write_file(other / "ledger", b"record")
        for name in ("old", "new"):
            os.mkdir(other / name)
        write_file(other / "old/successor", b"")
        write_file(other / "new/unrelated", b"")
        os.link(other / "ledger", other / "old/second")
        linker, remover = Worker(deployment), Worker(deployment)
        for worker in (linker, remover):
            worker.check_code(f"os.chdir({mount.path!r})")
        opcode, name, removal = REMOVE_OPCODE, b"second", "os.unlink('old/second')"
        if "--rename" in sys.argv:
            opcode, name = RENAME_OPCODE, b"successor"
            removal = "os.rename('old/successor', 'old/second')"
        proxy.withhold_call(b"third", lambda: linker.send_code("os.link('ledger', 'new/third')"))
        if "--chmod" in sys.argv:
            os.chmod(mount / "ledger", 0o600)
        pattern = struct.pack(">II", opcode, len(name)) + name
        proxy.withhold_reply(pattern, lambda: remover.send_code(removal))
        proxy.deliver_call()
        status_path = f"/proc/{linker.process.pid}/status"
        wait_until(lambda: b"disk sleep" in read_file(status_path), 60, "the link waits for a lock")
        if "--listed" in sys.argv:
            os.listdir(mount.path)
        link_count = 1 if IS_CONTROL else os.stat(mount / "ledger").st_nlink
        proxy.deliver_reply()
        actual = link_count, remover.receive_outcome(), linker.receive_outcome()
        return (1, "success", "success", 2), (*actual, os.stat(mount / "ledger").st_nlink)


run_scenario(link_during_removal)
