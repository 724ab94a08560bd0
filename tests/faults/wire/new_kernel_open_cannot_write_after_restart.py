#!/usr/bin/env python3
"""After a restart, a kernel client cannot write through a new open of a file that it was reading.

A raw client sends what Linux does. It reclaims a read-only open, so it has no write to resend.
Another client then rewrites the file. With --control no program on that host has used a lock.
With --writable the reclaimed open has write access, and the new write uses it. With --repeat a
failed write is repeated each second, for 20 s.
"""

import sys
import time

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario
from nfs_client import DEFAULT_OWNER, expect_status

IS_WRITABLE = "--writable" in sys.argv
OWNER, ACCESS = (DEFAULT_OWNER, wire.SHARE_BOTH) if IS_WRITABLE else (b"reader", wire.SHARE_READ)


def check_new_write() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        if not IS_CONTROL:
            kernel.open_file(b"unrelated", create=True).acquire_lock(wire.ByteRange(0, 1))
        request = kernel.build_open_request(b"report", ACCESS, create_mode=0o666)
        handle = kernel.adopt_open(expect_status(kernel.call(request), "OPEN")).handle
        kernel.disconnect()
        server.kill()
        server.start()
        kernel.establish_session()
        claim = wire.pack_claim_previous(wire.DELEGATE_NONE)
        reclaim = wire.build_open(kernel.client_id, OWNER, ACCESS, claim)
        expect_status(kernel.call([wire.build_putfh(handle), reclaim]), "reclaim")
        kernel.complete_reclaim()

        other = server.connect_client(1001).open_file(b"report")
        other.write_data(0, b"v2")
        other.close()
        file = kernel.open_file(b"report")
        assert file.read_data(0, 2) == b"v2"
        for _ in range(20 if "--repeat" in sys.argv else 1):
            status = file.call(wire.build_write(file.stateid, 0, b"v3")).status
            if status == wire.Status.OK:
                break
            time.sleep(1)
        data = file.read_data(0, 2)
        return data == b"v3", "b'v3'", f"{data}; WRITE: {wire.format_status(status)}"


run_scenario(check_new_write)
