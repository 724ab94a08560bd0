#!/usr/bin/env python3
"""A claimed primary group that is not permitted becomes group 65534, the group of squashed root's
files.

Root (squashed) creates a file with mode 0660. Local user 1 (daemon), who is not in group 65534,
claims group 0 over loopback TCP, then reads and overwrites the file. The control claims the user's
own group.
"""

import os

from harness import IS_CONTROL, Server, run_scenario
from nfs_client import expect_status
import wire_format as wire

LOCAL_USER_ID = 1


def check_access() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        root = server.connect_client(uid=0)
        file = root.adopt_open(
            expect_status(root.call(root.build_open_request(b"payroll", create_mode=0o660)), "OPEN")
        )
        file.write_data(0, b"confidential")
        os.seteuid(LOCAL_USER_ID)  # The owner of a socket is the user who created it.
        try:
            user = server.connect_client(uid=LOCAL_USER_ID)
        finally:
            os.seteuid(0)
        user.credentials = wire.Credentials(LOCAL_USER_ID + 1, 0)
        try:
            user.send_compound([wire.PUTROOTFH])
            raise RuntimeError(
                f"the server does not treat the connection as user {LOCAL_USER_ID}'s"
            )
        except wire.RpcError:
            pass
        user.credentials = wire.Credentials(LOCAL_USER_ID, LOCAL_USER_ID if IS_CONTROL else 0)
        reply = user.call(user.build_open_request(b"payroll"))
        actual = f"OPEN: {wire.format_status(reply.status)}"
        if reply.status == wire.Status.OK:
            opened = user.adopt_open(reply)
            actual += f"; read {opened.read_data(0, 100)!r}"
            opened.write_data(0, b"overwritten!")
            actual += f"; the file now has {file.read_data(0, 100)!r}"
        return reply.status != wire.Status.OK, "OPEN: ACCESS", actual


run_scenario(check_access)
