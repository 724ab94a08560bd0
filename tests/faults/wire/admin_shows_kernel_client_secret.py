#!/usr/bin/env python3
"""Administration shows the secret nfs.nfs4_unique_id of a kernel client if it is a UUID.

The owner string that the monitor reports is enough to make the server release that client's locks.
The control uses the same UUID without hyphens.
"""

import json
import urllib.request
import uuid

from harness import IS_CONTROL, Server, find_free_port, run_scenario
import wire_format as wire

RECORD = wire.ByteRange(0, 4096)


def check_owner() -> tuple[bool, str, str]:
    port = find_free_port()
    secret = uuid.uuid4().hex if IS_CONTROL else str(uuid.uuid4())
    with Server("--monitor", f"127.0.0.1:{port}", "--log-size-mib", "32") as server:
        holder = server.connect_client(uid=0, owner=f"Linux NFSv4.2 {secret}/desktop-17".encode())
        holder.open_file(b"ledger", create=True).acquire_lock(RECORD)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        result = json.load(opener.open(f"http://127.0.0.1:{port}/api/clients", b"{}", timeout=10))[
            "result"
        ]
        shown_owner = result["clients"][0]["client_owner"]
        other = server.connect_client(uid=0, owner=shown_owner.encode())
        status = other.open_file(b"ledger").request_lock(RECORD).status
        return (
            secret not in shown_owner and status == wire.Status.DENIED,
            (
                "client_owner omits the secret; LOCK of the held record by a client with that"
                " owner: DENIED"
            ),
            f"client_owner is {shown_owner!r}; LOCK: {wire.format_status(status)}",
        )


run_scenario(check_owner)
