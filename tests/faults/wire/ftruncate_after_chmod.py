#!/usr/bin/env python3
"""After the owner removes write permission, another user's ftruncate of a file open for writing
fails.

The Linux kernel client sends ftruncate as SETATTR of size and time_modify_set (server time) with
the open stateid; this script sends that request. The control leaves the mode unchanged.
"""

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status
import wire_format as wire

ATTR_TIME_MODIFY_SET, SET_TO_SERVER_TIME = 54, 0


def check_truncation() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        owned = server.connect_client(1000).open_file(b"ledger", create=True)
        opened = server.connect_client(1001).open_file(b"ledger")
        if not IS_CONTROL:
            expect_status(
                owned.call(
                    wire.build_setattr(owned.stateid, {wire.ATTR_MODE: wire.pack_uint32(0o644)})
                ),
                "chmod",
            )
        opened.write_data(0, b"x" * 8192)
        attributes = {
            wire.ATTR_SIZE: wire.pack_uint64(4096),
            ATTR_TIME_MODIFY_SET: wire.pack_uint32(SET_TO_SERVER_TIME),
        }
        status = opened.call(wire.build_setattr(opened.stateid, attributes)).status
        return (
            status == wire.Status.OK,
            "WRITE: OK; SETATTR: OK",
            f"WRITE: OK; SETATTR: {wire.format_status(status)}",
        )


run_scenario(check_truncation)
